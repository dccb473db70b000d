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

/** The contents of {@code report.json}, whose keys docs/scenarios.md explains. A figure with no data is null. */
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
