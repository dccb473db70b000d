package io.crossvenue.lab.sim;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * In some seeds, venues or routers stall again and again just before they read a clock, as on overloaded cores. A few places
 * in the code make nearly all the readings, so each stall picks a place, and waits for the process to come to it.
 */
final class ClockStalls {
    enum Happening {
        VENUE_STALLED_AT_A_CLOCK,
        ROUTER_STALLED_AT_A_CLOCK
    }

    private static final double SHARE_OF_SEEDS = 0.1;
    private static final long MILLIS = 1_000_000;
    private static final long STALL_MAX_NS = 400 * MILLIS;
    private static final long GAP_MAX_NS = 400 * MILLIS;

    /** If the process has not come to the place in this time, another is picked. */
    private static final long PATIENCE_NS = 100 * MILLIS;

    /** So many calls tell one place from another. Clocks are mostly read through a wrapper or two. */
    private static final int CALLS = 4;

    private final World world;
    private final SimCluster cluster;
    private final FaultRecord faults;
    private final Scenario scenario;
    private final Consumer<String> story;
    private final RandomGenerator random;
    private final long startNs;

    /** Make it when the traffic starts. */
    ClockStalls(World world, SimCluster cluster, FaultRecord faults, Scenario scenario, Consumer<String> story) {
        this.world = world;
        this.cluster = cluster;
        this.faults = faults;
        this.scenario = scenario;
        this.story = story;
        random = Streams.of(scenario.seed(), "clock stalls");
        startNs = world.nowNs();
    }

    static boolean isDrawnBy(long seed) {
        return Streams.of(seed, "draw-clock stalls").nextDouble() < SHARE_OF_SEEDS;
    }

    /** The last stall begins before the traffic ends. */
    void perhapsStrike() {
        if (!isDrawnBy(scenario.seed())) {
            return;
        }
        boolean both = random.nextInt(3) == 0;
        boolean venues = random.nextBoolean();
        if (both || venues) {
            for (String venue : scenario.venueNames()) {
                new Victim(
                                Happening.VENUE_STALLED_AT_A_CLOCK,
                                () -> cluster.venues.process(venue),
                                () -> faults.venueStalls(venue))
                        .look();
            }
        }
        if (both || !venues) {
            for (SimRouter router : cluster.routers) {
                new Victim(
                                Happening.ROUTER_STALLED_AT_A_CLOCK,
                                () -> processOf(router),
                                () -> faults.routerStalls(router))
                        .look();
            }
        }
    }

    private static @Nullable VirtualHost processOf(SimRouter router) {
        Incarnation running = router.running();
        return running == null ? null : running.host;
    }

    /** One venue or router, through its restarts. */
    private final class Victim {
        private final Happening kind;
        private final Supplier<@Nullable VirtualHost> process;
        private final Supplier<LongConsumer> stalls;
        private final Set<List<Call>> seen = new HashSet<>();
        private final List<List<Call>> places = new ArrayList<>();
        private @Nullable List<Call> picked;
        private long nextPickNs = world.nowNs() + GAP_MAX_NS;

        /** Finding out the place is slow, so it is not done between one stall and the next pick. */
        private boolean watching = true;

        Victim(Happening kind, Supplier<@Nullable VirtualHost> process, Supplier<LongConsumer> stalls) {
            this.kind = kind;
            this.process = process;
            this.stalls = stalls;
        }

        void look() {
            boolean over = world.nowNs() - startNs + PATIENCE_NS >= scenario.endMicros() * 1_000;
            VirtualHost host = process.get();
            if (host != null) {
                host.beforeEachClockReading(over ? null : () -> reads(host));
            }
            if (!over) {
                if (world.nowNs() >= nextPickNs && !places.isEmpty()) {
                    picked = places.get(random.nextInt(places.size()));
                    watching = true;
                }
                world.schedule(PATIENCE_NS, this::look);
            }
        }

        private void reads(VirtualHost host) {
            if (!watching) {
                return;
            }
            List<Call> place = place();
            if (seen.add(place)) {
                places.add(place);
            } else if (place.equals(picked)) {
                watching = false;
                long forNs = (long)
                        (MILLIS * StrictMath.pow((double) STALL_MAX_NS / MILLIS, Math.sqrt(random.nextDouble())));
                nextPickNs = world.nowNs() + forNs + random.nextLong(GAP_MAX_NS);
                world.count(kind);
                story.accept(FaultInjector.line(
                        world.nowNs() - startNs, kind, host.machine() + " for " + forNs / MILLIS + " ms, in " + place));
                host.pauseFor(Duration.ofNanos(forNs), stalls.get());
            }
        }
    }

    private record Call(String type, String method, int offset) {
        @Override
        public String toString() {
            return type.substring(type.lastIndexOf('.') + 1) + "." + method;
        }
    }

    /** The innermost calls that have led to this reading, outside the simulator. */
    private static List<Call> place() {
        return StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(ClockStalls::isSimulators)
                        .limit(CALLS)
                        .map(frame -> new Call(frame.getClassName(), frame.getMethodName(), frame.getByteCodeIndex()))
                        .toList());
    }

    private static boolean isSimulators(StackWalker.StackFrame frame) {
        return frame.getClassName().startsWith(ClockStalls.class.getName())
                || frame.getClassName().startsWith(World.class.getPackageName());
    }
}
