package io.crossvenue.client.admin;

import io.crossvenue.api.json.Words;
import io.crossvenue.client.admin.RecordedFill.Kind;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What each side has under one execution id and kind, oldest first. It is one line each, unless a side lacks it, has it
 * twice, or the fill was corrected more than once.
 *
 * @param venuesTrade the side and symbol by the venue's record, or empty if that has none
 */
record FillPair(List<RecordedFill> atDesk, List<RecordedFill> atVenue, String venuesTrade) {
    /** Both sides give the venue's time. Further apart than this, a record is in another time zone or of another day. */
    static final long APART_MICROS_MAX = Duration.ofMinutes(10).toNanos() / 1_000;

    /** The desk's lines already are, and a record may be sorted in any way. */
    private static final Comparator<RecordedFill> OLDEST_FIRST = Comparator.<RecordedFill>comparingLong(
                    line -> line.byVenue() ? line.atMicros() : 0)
            .thenComparing(line -> line.byVenue() && line.isCorrection());

    /** The lines must include all of those of their children. */
    static List<FillPair> all(List<RecordedFill> lines) {
        Map<List<String>, String> trades = new HashMap<>();
        lines.stream()
                .filter(line -> line.kind() == Kind.ORDER)
                .forEach(order -> trades.putIfAbsent(order.child(), order.trade()));
        return ByHandTotals.replacing(lines.stream()
                        .filter(line -> line.kind() != Kind.ORDER)
                        .sorted(OLDEST_FIRST)
                        .toList())
                .collect(Collectors.groupingBy(RecordedFill::identity))
                .values()
                .stream()
                .map(same -> {
                    Map<Boolean, List<RecordedFill>> byVenue =
                            same.stream().collect(Collectors.partitioningBy(RecordedFill::byVenue));
                    List<RecordedFill> atVenue = byVenue.getOrDefault(true, List.of());
                    String trade = atVenue.stream()
                            .map(RecordedFill::trade)
                            .filter(own -> !own.isEmpty())
                            .findFirst()
                            .orElse(trades.getOrDefault(same.get(0).child(), ""));
                    return new FillPair(byVenue.getOrDefault(false, List.of()), atVenue, trade);
                })
                .toList();
    }

    boolean agrees() {
        return atDesk.size() == atVenue.size()
                && IntStream.range(0, atDesk.size()).allMatch(i -> same(atDesk.get(i), atVenue.get(i)));
    }

    LongStream timesMicros() {
        return both().mapToLong(RecordedFill::atMicros);
    }

    RecordedFill any() {
        return (atDesk.isEmpty() ? atVenue : atDesk).get(0);
    }

    Reconciliation.Difference difference() {
        RecordedFill any = any();
        return new Reconciliation.Difference(any.venue(), any.childId(), any.execId(), terms(atDesk), terms(atVenue));
    }

    private boolean same(RecordedFill ours, RecordedFill theirs) {
        return (venuesTrade.isEmpty() || venuesTrade.equals(ours.trade()))
                && (theirs.figures() == null || theirs.figures().equals(ours.figures()))
                && !apart(ours, theirs);
    }

    private static boolean apart(RecordedFill ours, RecordedFill theirs) {
        return ours.venuesTime() && Math.abs(ours.atMicros() - theirs.atMicros()) > APART_MICROS_MAX;
    }

    private String terms(List<RecordedFill> side) {
        boolean timed = !atDesk.isEmpty() && !atVenue.isEmpty() && apart(atDesk.get(0), atVenue.get(0));
        return side.stream()
                .map(line -> Stream.of(
                                line.kind() == Kind.FILL ? "" : Words.of(line.kind()) + ":",
                                line.byVenue() ? venuesTrade : line.trade(),
                                line.figures() == null ? "" : line.figures().describe(),
                                timed ? "on " + Words.time(line.atMicros()) : "")
                        .filter(part -> !part.isEmpty())
                        .collect(Collectors.joining(" ")))
                .collect(Collectors.joining(" and "));
    }

    private Stream<RecordedFill> both() {
        return Stream.concat(atDesk.stream(), atVenue.stream());
    }
}
