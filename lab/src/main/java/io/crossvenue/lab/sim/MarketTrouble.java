package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A campaign's faults that leave the routers' machines alone: events at venues, and an operator's kill switches. */
final class MarketTrouble {
    private static final long RETRY_NS = 100_000_000;

    private final Loop desk;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final InvariantChecker checker;
    private final RandomGenerator random;
    private boolean switched;
    private @Nullable Kill held;
    private boolean lifting;

    MarketTrouble(Loop desk, SimCluster cluster, Scenario scenario, InvariantChecker checker, RandomGenerator random) {
        this.desk = desk;
        this.cluster = cluster;
        this.scenario = scenario;
        this.checker = checker;
        this.random = random;
    }

    /** Returns what it did. */
    String playVenueEvent(long forNs) {
        double forSec = (double) TimeUnit.NANOSECONDS.toMillis(forNs) / 1e3;
        VenueEvent event = switch (random.nextInt(9)) {
            case 0 -> new VenueEvent.Cut(forSec);
            case 1 -> new VenueEvent.Stall(forSec);
            case 2 -> new VenueEvent.Halt(forSec);
            case 3 -> new VenueEvent.Resend();
            case 4 -> new VenueEvent.FeedGap();
            case 5 -> new VenueEvent.FeedFreeze(forSec);
            case 6 -> new VenueEvent.Close(anyContract());
            case 7 -> new VenueEvent.Jump(scenario.contracts(), BigDecimal.valueOf(random.nextInt(-4, 5), 2));
            default ->
                new VenueEvent.SetFaults(
                        Faults.NONE.with(Fault.OF_MESSAGES.get(random.nextInt(Fault.OF_MESSAGES.size())), 1), forSec);
        };
        List<String> venues = random.nextInt(3) == 0 ? scenario.venueNames() : List.of(anyVenue());
        venues.forEach(venue -> cluster.play(venue, event));
        return event + " at " + venues;
    }

    /** Only once in a run: a late copy of the request to turn one switch off could undo the next. */
    void throwKillSwitch(long forNs, Consumer<String> story) {
        if (switched) {
            return;
        } else if (lifting) {
            desk.schedule(RETRY_NS, () -> throwKillSwitch(forNs, story));
            return;
        }
        switched = true;
        Kill kill = switch (random.nextInt(4)) {
            case 0 -> Kill.DESK;
            case 1 -> new Kill(Kill.Scope.TRADER, Scenario.traderName(random.nextInt(scenario.traders())));
            case 2 -> new Kill(Kill.Scope.CONTRACT, anyContract());
            default -> new Kill(Kill.Scope.VENUE, anyVenue());
        };
        held = kill;
        story.accept(kill.describe() + " for " + forNs / 1_000_000 + " ms");
        insist(new DeskChange.SetKill(kill, true), () -> {
            checker.killSwitch(kill);
            desk.schedule(forNs, () -> {
                checker.killSwitch(null);
                insist(new DeskChange.SetKill(kill, false), () -> held = null);
            });
        });
    }

    /** Until the traders have left, lifts the desk's kill switch whenever the routers have turned it on by themselves. */
    void keepDeskOpen() {
        if (checker.haveTradersLeft()) {
            return;
        }
        desk.schedule(RETRY_NS, this::keepDeskOpen);
        Incarnation asked =
                cluster.routers.get(random.nextInt(cluster.routers.size())).running();
        if (!lifting
                && !Kill.DESK.equals(held)
                && asked != null
                && asked.front.desk().kills().contains(Kill.DESK)) {
            lifting = true;
            insist(new DeskChange.SetKill(Kill.DESK, false), () -> lifting = false);
        }
    }

    /** Whether the operator has yet to turn a switch off, which would also undo a kill that was made meanwhile. */
    boolean owesALift() {
        return held != null || lifting;
    }

    /** A contract that has retired has no switch, so the operator then gives up. */
    private void insist(DeskChange.SetKill change, Runnable then) {
        SimRouter asked = cluster.routers.get(random.nextInt(cluster.routers.size()));
        Channel.callOnce(
                desk, asked, front -> front.change(SimCluster.OPERATOR, change), changed -> then.run(), why -> {
                    if (hasRetired(change.kill(), asked.running())) {
                        held = null;
                    } else {
                        desk.schedule(RETRY_NS, () -> insist(change, then));
                    }
                });
    }

    private static boolean hasRetired(Kill kill, @Nullable Incarnation router) {
        return router != null
                && kill.scope() == Kill.Scope.CONTRACT
                && router.front.desk().ends().retired(kill.name()) != null
                && !router.front.desk().kills().contains(kill);
    }

    private String anyVenue() {
        return scenario.venueNames().get(random.nextInt(scenario.venues().size()));
    }

    private String anyContract() {
        return Scenario.contractName(random.nextInt(scenario.contracts()));
    }
}
