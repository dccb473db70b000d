package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Pairs the desk's fills with the venues'. A day has tens of millions, so both sides are dealt into files by child,
 * and one file at a time is paired in memory.
 */
final class Reconciliation implements AutoCloseable {
    private static final int PILES = 128;
    static final int LISTED_MAX = 1_000;

    private final List<Path> files = new ArrayList<>();
    private final List<SequenceWriter> piles = new ArrayList<>();

    /** Hears each pair, and may settle those that do not agree. */
    interface Mismatches {
        /**
         * Returns whether an adjustment has settled it.
         *
         * @param ofChild every line with its child's id, of either side and any venue
         */
        boolean settle(FillPair pair, boolean inSpan, List<RecordedFill> ofChild);

        void agreed(FillPair pair);

        /** The id of an adjustment that books the desk's own fill again, or empty. */
        String bookedAgain(FillPair pair);
    }

    /** A fill or correction that the two sides do not agree on. A side that lacks it has no terms. */
    record Difference(String venue, String childId, String execId, String atDesk, String atVenue) {
        Difference withAdjustment(String id) {
            return new Difference(
                    venue,
                    childId,
                    execId,
                    atDesk + ", and again as an adjustment; run: crossvenue admin unadjust " + id,
                    atVenue);
        }
    }

    /**
     * What was found.
     *
     * @param withoutSide how many of those agreed have no side and symbol in their venue's record
     * @param differences the first thousand
     */
    record Result(long agreed, long withoutSide, long differing, List<Difference> differences) {}

    Reconciliation() throws IOException {
        for (int i = 0; i < PILES; i++) {
            Path file = Files.createTempFile("crossvenue-reconcile", ".json");
            file.toFile().deleteOnExit();
            files.add(file);
            piles.add(ApiClient.JSON
                    .writer()
                    .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                    .writeValues(file.toFile()));
        }
    }

    void add(RecordedFill fill) {
        try {
            piles.get(Math.floorMod(fill.childId().hashCode(), PILES)).write(fill);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A fill counts in the span in which the export has it. A difference is shown if either side has it there. */
    Result judge(LongPredicate inSpan, Mismatches mismatches) throws IOException {
        long agreed = 0;
        long withoutSide = 0;
        long differing = 0;
        List<Difference> listed = new ArrayList<>();
        for (int pile = 0; pile < PILES; pile++) {
            List<RecordedFill> lines = read(pile);
            Map<String, List<RecordedFill>> byChild =
                    lines.stream().collect(Collectors.groupingBy(RecordedFill::childId));
            for (FillPair pair : FillPair.all(lines)) {
                if (!pair.agrees()) {
                    boolean counts = pair.timesMicros().anyMatch(inSpan);
                    boolean settled = mismatches.settle(
                            pair, counts, byChild.getOrDefault(pair.any().childId(), List.of()));
                    if (counts && !settled && ++differing <= LISTED_MAX) {
                        listed.add(pair.difference());
                    }
                    continue;
                }
                mismatches.agreed(pair);
                if (!inSpan.test(pair.atDesk().get(0).atMicros())) {
                    continue;
                }
                String adjustmentId = mismatches.bookedAgain(pair);
                if (adjustmentId.isEmpty()) {
                    agreed++;
                    withoutSide += pair.venuesTrade().isEmpty() ? 1 : 0;
                } else if (++differing <= LISTED_MAX) {
                    listed.add(pair.difference().withAdjustment(adjustmentId));
                }
            }
        }
        listed.sort(Comparator.comparing(Difference::venue)
                .thenComparing(Difference::childId)
                .thenComparing(Difference::execId));
        return new Result(agreed, withoutSide, differing, listed);
    }

    private List<RecordedFill> read(int pile) throws IOException {
        piles.get(pile).close();
        try (MappingIterator<RecordedFill> fills = ApiClient.JSON
                .readerFor(RecordedFill.class)
                .readValues(files.get(pile).toFile())) {
            return fills.readAll();
        }
    }

    @Override
    public void close() throws IOException {
        for (int pile = 0; pile < PILES; pile++) {
            piles.get(pile).close();
            Files.deleteIfExists(files.get(pile));
        }
    }
}
