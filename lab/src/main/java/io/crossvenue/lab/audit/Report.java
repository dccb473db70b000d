package io.crossvenue.lab.audit;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code report.json}. All but {@code violations}, {@code refused} and {@code counts} cover only the
 * timed orders, and a figure with no data is null. docs/scenarios.md explains the main keys, and these are the rest.
 *
 * <ul>
 *   <li>{@code timeToRead}: For {@code list} and {@code book}: until a reader was served. {@code counts.readsFailed}
 *       has the others.
 *   <li>{@code fillShare}, {@code orderFillShare}, {@code restingFillShare}: Filled ÷ ordered for {@code ioc} orders;
 *       the mean of each one's own share; the first for other orders.
 *   <li>{@code childrenPerParent}, {@code queriesPerChild}, {@code missShare}: The cost to venues. A miss is an
 *       immediate child that filled nothing.
 *   <li>{@code rateLimited}, {@code rateLimitedShare}: Messages that venues refused for their rate: how many, and what
 *       share.
 *   <li>{@code longestAckGapMs}, {@code longestRouteGapMs}: The longest time in which orders were due on a shard and
 *       none was acknowledged, or no child reached a venue. An order that had nowhere to go opens no route gap.
 *   <li>{@code parentsPerSec}, {@code updatesPerSec}, {@code reroutesPerSec}: As achieved. A re-route is a child read
 *       while size that an earlier child gave back was unused.
 *   <li>{@code cancelFillRaces}, {@code selfTrades}: Children that filled before their cancel; children that a venue
 *       cancelled because two of the desk's orders met.
 *   <li>{@code peakUnknownChildren}: The most children at once that had been unanswered for 100 ms.
 *   <li>{@code refused}, {@code counts}, {@code pausedOrders}: Totals over the whole run, and the first 1,000 orders
 *       left for an operator.
 *   <li>{@code byInterface}, {@code burstOrders}, {@code otherContracts}: The main figures for {@code http} and
 *       {@code fix}; for bursts' orders; for contracts that had no burst.
 *   <li>{@code series}: {@code timeToDone} for each ten seconds.
 *   <li>{@code routers}, {@code elections}: From {@code run}: each router's mean {@code cpuCores} and its
 *       {@code peakMemoryMb} (sampled every two minutes and at the end, on Linux), and how many times a shard chose a leader.
 *   <li>{@code cpu}: From {@code run}, over the timed part. {@code microsPerParent} has the CPU time of all processes
 *       of each role: {@code router}, {@code venue} and {@code load}. {@code processes} has each one's mean
 *       {@code cores} and, on Linux, the same for its {@code threads}, by name.
 *   <li>{@code bareCommit}: With {@code --probe-commit}: 3,000 synced commits a second through the replication layer
 *       alone.
 * </ul>
 */
public record Report(
        int version,
        List<Violation> violations,
        @Nullable Times timeToDone,
        @Nullable Times timeToAck,
        @Nullable Times timeToVenue,
        @Nullable Times timeToCancel,
        @Nullable Times timeToRefusal,
        Map<String, Times> timeToRead,
        @Nullable Double fillShare,
        @Nullable Double orderFillShare,
        @Nullable Double restingFillShare,
        @Nullable Double surplusCents,
        @Nullable Double childrenPerParent,
        @Nullable Double queriesPerChild,
        long rateLimited,
        @Nullable Double rateLimitedShare,
        @Nullable Double missShare,
        double longestAckGapMs,
        double longestRouteGapMs,
        double parentsPerSec,
        long updatesPerSec,
        double reroutesPerSec,
        long cancelFillRaces,
        @Nullable Long peakUnknownChildren,
        long refused,
        long selfTrades,
        @Nullable Times clientDelay,
        Map<String, Slice> byInterface,
        @Nullable Slice burstOrders,
        @Nullable Slice otherContracts,
        List<Window> series,
        List<String> pausedOrders,
        Map<String, Long> counts) {

    public static final String FILE = "report.json";

    static final int VERSION = 1;

    private static final ObjectMapper JSON = new ObjectMapper().enable(SerializationFeature.INDENT_OUTPUT);

    public boolean clean() {
        return violations.isEmpty();
    }

    public void write(Path folder) {
        write(folder, Map.of());
    }

    /** With more keys, for what the records cannot show. */
    public void write(Path folder, Map<String, ?> more) {
        ObjectNode tree = JSON.valueToTree(this);
        more.forEach(tree::putPOJO);
        try {
            Files.writeString(folder.resolve(FILE), JSON.writeValueAsString(tree) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void print(PrintWriter out) {
        ReportText.print(this, out);
    }

    /** One kind of broken promise, with its first few cases. */
    public record Violation(String kind, long count, List<String> examples) {}

    /** In milliseconds. */
    public record Times(double p50, double p99, double p999, double max) {
        /** By nearest rank. */
        public static Times of(long[] sortedMicros) {
            return new Times(
                    at(sortedMicros, 500), at(sortedMicros, 990), at(sortedMicros, 999), at(sortedMicros, 1000));
        }

        private static double at(long[] sorted, long perMille) {
            return (double) sorted[(int) ((sorted.length * perMille + 999) / 1000 - 1)] / 1000;
        }
    }

    /** The main figures for some of the timed orders. */
    public record Slice(
            long orders,
            @Nullable Times timeToDone,
            @Nullable Times timeToVenue,
            @Nullable Double fillShare,
            @Nullable Double orderFillShare,
            @Nullable Double surplusCents,
            @Nullable Double missShare) {}

    /** The immediate orders that fell due in ten seconds of the timed part. */
    public record Window(
            long fromSec, long orders, @Nullable Times timeToDone) {}
}
