package io.crossvenue.cli.admin;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.crossvenue.cli.client.ApiClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Pairs the desk's fills with the venues'. A day has tens of millions, so both sides are dealt into files by identity,
 * and one file at a time is paired in memory.
 */
final class Reconciliation implements AutoCloseable {
    private static final int PILES = 128;
    private static final int LISTED_MAX = 1_000;

    private final List<Path> files = new ArrayList<>();
    private final List<SequenceWriter> piles = new ArrayList<>();

    /** A fill that the two sides do not agree on. A side that lacks it has no terms. */
    record Difference(String venue, String childId, String execId, String atDesk, String atVenue) {}

    /** @param differences the first thousand */
    record Result(long agreed, long differing, List<Difference> differences) {}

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
            piles.get(Math.floorMod(fill.identity().hashCode(), PILES)).write(fill);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The two sides time a fill differently, so it is judged if either has it within the span. */
    Result judge(long fromMicros, long toMicros) throws IOException {
        long agreed = 0;
        long differing = 0;
        List<Difference> listed = new ArrayList<>();
        for (int pile = 0; pile < PILES; pile++) {
            for (List<RecordedFill> same : byIdentity(pile)) {
                if (same.stream().noneMatch(fill -> fill.atMicros() >= fromMicros && fill.atMicros() < toMicros)) {
                    continue;
                }
                RecordedFill any = same.get(0);
                Difference sides =
                        new Difference(any.venue(), any.childId(), any.execId(), terms(same, false), terms(same, true));
                if (sides.atDesk().equals(sides.atVenue())) {
                    agreed++;
                } else if (++differing <= LISTED_MAX) {
                    listed.add(sides);
                }
            }
        }
        listed.sort(Comparator.comparing(Difference::venue).thenComparing(Difference::childId));
        return new Result(agreed, differing, listed);
    }

    private Collection<List<RecordedFill>> byIdentity(int pile) throws IOException {
        piles.get(pile).close();
        try (MappingIterator<RecordedFill> fills = ApiClient.JSON
                .readerFor(RecordedFill.class)
                .readValues(files.get(pile).toFile())) {
            return fills.readAll().stream()
                    .collect(Collectors.groupingBy(RecordedFill::identity))
                    .values();
        }
    }

    private static String terms(List<RecordedFill> same, boolean byVenue) {
        return same.stream()
                .filter(fill -> fill.byVenue() == byVenue)
                .map(RecordedFill::terms)
                .collect(Collectors.joining(" and "));
    }

    @Override
    public void close() throws IOException {
        for (int pile = 0; pile < PILES; pile++) {
            piles.get(pile).close();
            Files.deleteIfExists(files.get(pile));
        }
    }
}
