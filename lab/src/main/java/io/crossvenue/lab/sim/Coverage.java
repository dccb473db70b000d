package io.crossvenue.lab.sim;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.platform.Host;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.ArchiveEvent;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.runtime.VenueBranch;
import io.crossvenue.virtual.Storage;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How often a campaign reached each rare branch.
 *
 * <p>To count a new branch, pass an enum constant to {@code Host.count}. List a new enum here, so that it is missed
 * when no seed reaches it.
 */
public final class Coverage {
    private static final List<Class<? extends Enum<?>>> KINDS = List.of(
            RoutingEvent.class,
            RouterEvent.class,
            ArchiveEvent.class,
            ReplicationEvent.class,
            VenueBranch.class,
            Fault.class,
            Trouble.class,
            RareFaults.Upheaval.class,
            SickDisks.Role.class,
            ClockStalls.Happening.class,
            CoarserStep.Happening.class,
            Growth.Happening.class,
            ShardAdder.Happening.class,
            VenueRetirement.Happening.class,
            CrashInAMove.Happening.class,
            Vouch.Happening.class,
            ShortRetention.Happening.class,
            ScarceSessions.Happening.class,
            RescueKill.Happening.class,
            LossCheck.Happening.class,
            LongOutage.Happening.class,
            TraderHabits.Whim.class,
            Storage.PowerCut.class);

    private final Map<String, Reached> branches = new TreeMap<>();

    private record Reached(long times, long seeds) {}

    Coverage() {
        KINDS.stream()
                .flatMap(kind -> Stream.of(kind.getEnumConstants()))
                .filter(event -> !InvariantChecker.BUGS.contains(event))
                .forEach(event -> branches.put(Host.nameOf(event), new Reached(0, 0)));
    }

    void add(Map<Enum<?>, Long> counts) {
        counts.forEach((event, times) -> branches.merge(
                Host.nameOf(event),
                new Reached(times, 1),
                (sum, one) -> new Reached(sum.times + one.times, sum.seeds + 1)));
    }

    public List<String> neverReached() {
        return branches.entrySet().stream()
                .filter(branch -> branch.getValue().times == 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    public void print(PrintWriter out) {
        out.printf(Locale.ROOT, "%-50s %12s %9s%n", "branch", "times", "seeds");
        branches.forEach((name, reached) -> {
            if (reached.times > 0) {
                out.printf(Locale.ROOT, "%-50s %,12d %,9d%n", name, reached.times, reached.seeds);
            }
        });
        out.println("Never reached: " + (neverReached().isEmpty() ? "none" : String.join(", ", neverReached())));
    }
}
