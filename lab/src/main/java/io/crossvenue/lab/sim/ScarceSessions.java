package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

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
    private static final Duration MOMENT = Duration.ofSeconds(1);

    /** A shard's turn comes within about 16 s, and two shards may each need one. */
    private static final int PATIENCE_MOMENTS = 60;

    private static final Terms FAR_BID = new Terms(Side.BUY, Outcome.YES, Sizes.of(500), 500, TimeInForce.GTC, 0);

    private final World world;
    private final Loop desk;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final Consumer<String> story;
    private final RandomGenerator random;

    ScarceSessions(World world, Loop desk, SimCluster cluster, Scenario scenario, Consumer<String> story) {
        this.world = world;
        this.desk = desk;
        this.cluster = cluster;
        this.scenario = scenario;
        this.story = story;
        random = new SplittableRandom(scenario.seed() ^ "scarce sessions".hashCode()).split();
    }

    /** Call it with the cluster at rest. */
    void perhapsStrike(Violations violations) {
        int shards = cluster.membership().shards();
        if (shards == 1 || random.nextDouble() >= SHARE_OF_SEEDS) {
            return;
        }
        String venue =
                scenario.venueNames().get(random.nextInt(scenario.venues().size()));
        int sessions = random.nextInt(1, shards);
        boolean powerCut = random.nextBoolean();
        Happening kind = powerCut ? Happening.POWER_CUT_WITH_TOO_FEW_SESSIONS : Happening.TOO_FEW_SESSIONS;
        String shortage = sessions + " of " + shards + " sessions at " + venue;
        restOn(venue, "before");
        if (cluster.venues.restingAt(venue) > 0) {
            world.count(kind);
        }
        story.accept("After trading: " + kind + ", " + shortage);

        Runnable restart = powerCut ? SimCluster.each(cluster.routers, SimRouter::powerOff) : () -> {};
        cluster.play(venue, new VenueEvent.SetSettings(SettingsChange.ofSessions(sessions), null));
        cluster.play(venue, new VenueEvent.Cut(0.01));
        world.runFor(MOMENT);
        restart.run();
        if (!eventually(this::isOpen)) {
            violations.add("not-recovered", "the desk stayed shut with " + shortage);
            return;
        }
        restOn(venue, "after");
        insistOn(random.nextBoolean() ? Kill.DESK : new Kill(Kill.Scope.VENUE, venue));
        if (!eventually(() -> cluster.venues.restingAt(venue) == 0)) {
            violations.add("kill-switch-ignored", "a child still rests, with " + shortage);
        }
    }

    private void restOn(String venue, String label) {
        Terms terms = FAR_BID.with(FAR_BID.options().withVenues(List.of(venue)));
        for (int contract = 0; contract < scenario.contracts(); contract++) {
            OrderKey key = new OrderKey(Scenario.traderName(0), Scenario.contractName(contract), "scarce-" + label);
            Channel.callOnce(desk, cluster.leader(0), front -> front.submit(key, terms), taken -> {}, why -> {});
        }
        world.runFor(MOMENT);
    }

    private void insistOn(Kill kill) {
        Channel.callOnce(
                desk,
                cluster.leader(0),
                front -> front.change(SimCluster.OPERATOR, new DeskChange.SetKill(kill, true)),
                changed -> {},
                why -> desk.schedule(MOMENT.toNanos(), () -> insistOn(kill)));
    }

    private boolean isOpen() {
        Incarnation running = cluster.leader(0).running();
        return running != null && running.front.ready() && !running.front.reopening();
    }

    private boolean eventually(BooleanSupplier condition) {
        for (int left = PATIENCE_MOMENTS; left > 0 && !condition.getAsBoolean(); left--) {
            world.runFor(MOMENT);
        }
        return condition.getAsBoolean();
    }
}
