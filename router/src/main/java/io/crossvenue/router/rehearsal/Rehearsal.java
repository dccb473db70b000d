package io.crossvenue.router.rehearsal;

import static io.crossvenue.core.Time.MILLIS;

import io.crossvenue.adapter.StandInVenue;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.MemoryTables;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.Batching;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.node.Router;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three throwaway routers that trade and replace their leader, in memory. A follower never runs a leader's code, so
 * without this its first takeover would have to load, link and compile it. It uses nothing of the real cluster, not even
 * its configuration.
 */
public final class Rehearsal {
    private static final int TERMS = 6;
    private static final int ORDERS_PER_TERM = 250;

    private static final int ROUTERS = 3;
    private static final int VENUES = 4;
    private static final long STEP_NS = 4 * MILLIS;
    private static final long RUSH_STEP_NS = MILLIS / 5;
    private static final long PATIENCE_NS = 20_000 * MILLIS;

    /** A short timeout, so that a term of a second is not taken for unrest. */
    private static final Options REPLICATION = Options.DEFAULT
            .withElectionTimeout(Duration.ofMillis(40))
            .withSegmentBytes(256 << 10)
            .withSnapshotEntries(2_000);

    private static final long ISOLATION_NS = 500 * MILLIS;
    private static final long KEEP_IN_MEMORY_MILLIS = 500;

    private final MemoryHost host = new MemoryHost();
    private final List<Router> routers = new ArrayList<>();
    private final List<Front> fronts = new ArrayList<>();
    private final RehearsedTraders traders = new RehearsedTraders(host.loop, host.newRandom(), fronts);

    /** What was done. */
    public record Result(long terms, int ordersEnded, long filled, long settlements) {}

    /**
     * Runs it all, on the caller's thread.
     *
     * @param betweenSteps runs after each millisecond or so of work. It may sleep, and may throw to end the rehearsal.
     */
    public Result run(Runnable betweenSteps) {
        start(venues(), betweenSteps);
        runUntil(() -> fronts.stream().allMatch(Front::ready), betweenSteps);
        traders.follow();
        for (int order = 1; order <= TERMS * ORDERS_PER_TERM; order++) {
            traders.submit(order);
            if (order % ORDERS_PER_TERM == ORDERS_PER_TERM / 5) {
                replaceLeader(order / ORDERS_PER_TERM % 2 == 0);
            }
            host.loop.runFor(RehearsedTraders.rushes(order) ? RUSH_STEP_NS : STEP_NS);
            betweenSteps.run();
        }
        runUntil(traders::areDone, betweenSteps);
        long settlements = RehearsedBroker.play(fronts.get(0), ns -> {
            host.loop.runFor(ns);
            betweenSteps.run();
        });
        long terms = replicas().mapToLong(view -> view.status().term()).max().orElse(0);
        return new Result(terms, traders.ordersEnded(), traders.filled(), settlements);
    }

    private void runUntil(BooleanSupplier condition, Runnable betweenSteps) {
        for (long endNs = host.loop.nowNs() + PATIENCE_NS; !condition.getAsBoolean(); betweenSteps.run()) {
            if (host.loop.nowNs() > endNs) {
                throw new IllegalStateException(
                        "its routers are stuck: " + replicas().toList());
            }
            host.loop.runFor(STEP_NS);
        }
    }

    private List<RouterSettings.VenueEndpoint> venues() {
        List<StandInVenue> kinds = StandIns.kinds();
        List<RouterSettings.VenueEndpoint> venues = new ArrayList<>();
        for (int venue = 0; venue < Math.max(VENUES, kinds.size()); venue++) {
            String name = "venue" + venue;
            VenueAddress address = new VenueAddress(name, nowhere(name, 1), nowhere(name, 2), Map.of());
            VenueAdapter adapter = kinds.get(venue % kinds.size())
                    .open(new VenueAccess(address, host.loop, host.network(null), "", host.loop::wallMicros));
            FeeSchedule fee = new FeeSchedule(
                    venue % 3 == 0 ? new FeeRates(0, 10_000, 0) : new FeeRates(70_000, 0, 0),
                    FeeRates.FREE,
                    10_000,
                    Rounding.UP);
            Finality finality = venue % 2 == 0 ? Finality.ORDERED : Finality.DEADLINE;
            venues.add(new RouterSettings.VenueEndpoint(
                    new VenueTerms(name, finality, venue == 1 ? 10 : 100, 3_000, 0, fee), adapter, address, null));
        }
        return venues;
    }

    private void start(List<RouterSettings.VenueEndpoint> venues, Runnable betweenSteps) {
        List<Address> peers = IntStream.range(0, ROUTERS)
                .mapToObj(id -> nowhere("router", id))
                .toList();
        for (int id = 0; id < ROUTERS; id++) {
            Membership membership = new Membership(id, peers, 1, ROUTERS);
            Path data = Path.of("data-" + id);
            Replication.create(host.disk(), data, "REHEARSE", membership);
            RouterSettings settings = new RouterSettings(
                    membership,
                    data,
                    Path.of("witnesses"),
                    null,
                    REPLICATION,
                    venues,
                    traders::desk,
                    KEEP_IN_MEMORY_MILLIS,
                    ArchiveOptions.DEFAULT,
                    AnswerOptions.DEFAULT,
                    Batching.DEFAULT);
            Router router = new Router(host, settings, Tactics.STANDARD, folder -> new OrderStore(new MemoryTables()));
            routers.add(router);
            fronts.add(router.front(host.loop));
            betweenSteps.run();
        }
    }

    private void replaceLeader(boolean unannounced) {
        replicas().filter(view -> view.status().leader() == view.router()).forEach(view -> {
            Router leader = routers.get(view.router());
            if (unannounced) {
                leader.isolate(true);
                host.loop.schedule(ISOLATION_NS, () -> leader.isolate(false));
            } else {
                leader.announceHandOver();
                host.loop.schedule(STEP_NS, leader::handOver);
            }
        });
    }

    private Stream<Front.ReplicaView> replicas() {
        List<CompletableFuture<List<Front.ReplicaView>>> asked =
                routers.stream().map(Router::localReplicas).toList();
        host.loop.runFor(STEP_NS);
        return asked.stream().flatMap(views -> views.getNow(List.of()).stream());
    }

    /** No name under {@code .invalid} can be looked up, should an adapter try. */
    private static Address nowhere(String name, int port) {
        return new Address(name + ".invalid", port);
    }
}
