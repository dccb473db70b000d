package io.crossvenue.core.correction;

import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.VenueWord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a venue's words say that a child traded, in whatever order they were heard. */
final class VenueFills {
    /** A new price outranks the fill's own report, and a later one an earlier. */
    private static final Comparator<Execution> AUTHORITY = Comparator.comparing(
            Execution::restatement,
            Comparator.nullsFirst(
                    Comparator.comparingLong(Restatement::venueAtMicros).thenComparing(Restatement::id)));

    private final Set<String> busted = new HashSet<>();
    private final List<Fill> fills;
    private final long itemised;
    private final long cumulative;

    /** @param heardBefore the size of the fills that the venue had reported before the child was settled */
    VenueFills(ChildTrades trades, List<VenueWord> words, long heardBefore) {
        Map<String, Execution> latest = new HashMap<>();
        long filled =
                words.stream().anyMatch(VenueWord::ended) ? 0 : trades.child().filled();
        for (VenueWord word : words) {
            Execution execution = word.execution();
            if (execution == null) {
                filled = Math.max(filled, word.filled());
            } else if (execution.restatement() != null
                    && execution.restatement().bust()) {
                busted.add(execution.execId());
            } else {
                latest.merge(execution.execId(), execution, (a, b) -> AUTHORITY.compare(a, b) < 0 ? b : a);
            }
        }
        fills = latest.values().stream()
                .map(execution -> trades.draft().fillOf(trades.child(), execution))
                .filter(fill -> fill.size() > 0)
                .sorted(Comparator.comparingLong(Fill::venueAtMicros).thenComparing(Fill::execId))
                .toList();
        itemised = heardBefore + ChildTrades.sizeOf(fills);
        cumulative = Math.max(filled, itemised);
    }

    /** Those heard since the settlement, oldest first, at their latest prices. The busted are among them. */
    List<Fill> fills() {
        return fills;
    }

    boolean busted(Fill fill) {
        return busted.contains(fill.execId());
    }

    /** The child's gross size. It is at least the operator's, unless the venue has ended the child with less. */
    long cumulative() {
        return cumulative;
    }

    /** How much of that the venue has given prices for. */
    long itemised() {
        return itemised;
    }
}
