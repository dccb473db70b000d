package io.crossvenue.client.admin;

import io.crossvenue.client.admin.RecordedFill.Figures;
import io.crossvenue.client.admin.RecordedFill.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An operator's fills need not have the venue's ids, or be split as the venue split them. So a child that was settled by
 * hand is compared by its totals, net of corrections.
 */
final class ByHandTotals {
    private static final String EXEC_ID = "(total)";

    private ByHandTotals() {}

    /** The lines, with one for each side in place of all those of each such child. */
    static Stream<RecordedFill> replacing(List<RecordedFill> lines) {
        Set<List<String>> settled = lines.stream()
                .filter(RecordedFill::byHand)
                .map(RecordedFill::child)
                .collect(Collectors.toSet());
        Stream<RecordedFill> totals = lines.stream()
                .filter(line -> settled.contains(line.child()))
                .collect(Collectors.groupingBy(line -> List.of(line.child(), line.byVenue())))
                .values()
                .stream()
                .map(ByHandTotals::total)
                .filter(total -> !Figures.NONE.equals(total.figures()));
        return Stream.concat(lines.stream().filter(line -> !settled.contains(line.child())), totals);
    }

    /** It has the time of the side's last line, which is not compared: an operator's fill has no venue's time. */
    private static RecordedFill total(List<RecordedFill> side) {
        Map<String, Figures> standing = new HashMap<>();
        for (RecordedFill line : side) {
            Figures old = standing.getOrDefault(line.execId(), Figures.NONE);
            // A bust with no figures takes back the whole fill.
            Figures given = line.figures() == null ? old : line.figures();
            standing.put(
                    line.execId(),
                    switch (line.kind()) {
                        case FILL, ORDER -> old.plus(given);
                        case BUST -> old.minus(given);
                        case PRICE -> given;
                    });
        }
        RecordedFill last = side.get(side.size() - 1);
        return new RecordedFill(
                last.byVenue(),
                Kind.FILL,
                last.venue(),
                last.childId(),
                EXEC_ID,
                last.trade(),
                standing.values().stream().reduce(Figures.NONE, Figures::plus),
                last.atMicros(),
                false,
                true,
                last.place());
    }
}
