package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * After trading, some seeds have a venue lower the account's sessions to fewer than the shards, while children rest there.
 * It then drops every session, and perhaps all routers lose power. The desk must open again, and once it has traded on, a
 * kill must still reach every child.
 */
final class ScarceSessions {
    /** Each is counted only if children rested at the venue. */
    enum Happening {
        TOO_FEW_SESSIONS,
        POWER_CUT_WITH_TOO_FEW_SESSIONS
    }

    private static final double SHARE_OF_SEEDS = 0.15;

    /** The venue then stays open for trading, as it does when a trader cancels. */
    private static final double SHARE_THAT_KILL_TRADERS = 0.1;

    private final AfterTrading after;
    private final SimCluster cluster;
    private final RandomGenerator random;

    ScarceSessions(AfterTrading after) {
        this.after = after;
        cluster = after.cluster();
        random = new SplittableRandom(after.scenario().seed() ^ "scarce sessions".hashCode()).split();
    }

    /** Call it with the cluster at rest. Returns whether it struck. */
    boolean perhapsStrike(Violations violations) {
        int shards = cluster.shards();
        double draw = random.nextDouble();
        boolean drawn = shards > 1 && draw < SHARE_OF_SEEDS + SHARE_THAT_KILL_TRADERS;
        if (drawn) {
            strike(shards, draw >= SHARE_OF_SEEDS, violations);
        }
        return drawn;
    }

    private void strike(int shards, boolean killsTraders, Violations violations) {
        String venue = after.anyVenue(random);
        int sessions = random.nextInt(1, shards);
        boolean powerCut = random.nextBoolean();
        Happening kind = powerCut ? Happening.POWER_CUT_WITH_TOO_FEW_SESSIONS : Happening.TOO_FEW_SESSIONS;
        String shortage = sessions + " of " + shards + " sessions at " + venue;
        after.restOn(venue, "scarce-before", contract -> true);
        if (cluster.venues.restingAt(venue) > 0) {
            after.world().count(kind);
        }
        after.tell(kind + ", " + shortage);

        Runnable restart = powerCut ? SimCluster.each(cluster.routers, SimRouter::powerOff) : () -> {};
        cluster.play(venue, new VenueEvent.SetSettings(SettingsChange.ofSessions(sessions), null));
        cluster.play(venue, new VenueEvent.Cut(0.01));
        after.world().runFor(AfterTrading.MOMENT);
        restart.run();
        if (!after.eventually(after::isOpen)) {
            violations.add("not-recovered", "the desk stayed shut with " + shortage);
            return;
        }
        after.restOn(venue, "scarce-after", contract -> true);
        Kill wide = random.nextBoolean() ? Kill.DESK : new Kill(Kill.Scope.VENUE, venue);
        if (killsTraders) {
            IntStream.range(0, after.scenario().traders())
                    .forEach(trader -> insistOn(new Kill(Kill.Scope.TRADER, Scenario.traderName(trader))));
        } else {
            insistOn(wide);
        }
        if (!after.eventually(() -> cluster.venues.restingAt(venue) == 0)) {
            violations.add("kill-switch-ignored", "a child still rests, with " + shortage);
        }
    }

    private void insistOn(Kill kill) {
        Channel.callOnce(
                after.desk(),
                cluster.leader(0),
                front -> front.change(SimCluster.OPERATOR, new DeskChange.SetKill(kill, true)),
                changed -> {},
                why -> after.desk().schedule(AfterTrading.MOMENT.toNanos(), () -> insistOn(kill)));
    }
}
