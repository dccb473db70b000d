package io.crossvenue.core.correction;

import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.VenueWord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings an archived order that is too large for one log entry back into the ledger, a slice to an entry. */
public final class OrderSlices {
    /** A slice has at most this many fills, and as many corrections and words. */
    private static final int ROWS_MAX = 5_000;

    private OrderSlices() {}

    public static boolean fitsOneEntry(Order order) {
        return order.fills().size() <= ROWS_MAX
                && order.corrections().size() <= ROWS_MAX
                && order.words().size() <= ROWS_MAX;
    }

    /** The slice that follows what the ledger has staged of this version. Null if it has it all. */
    public static @Nullable Order next(FollowUps followUps, Order archived) {
        Order staged = followUps.staged().get(archived.id());
        if (staged == null || staged.version() != archived.version()) {
            staged = withRows(archived, List.of(), List.of(), List.of());
        }
        List<Fill> fills = slice(archived.fills(), staged.fills().size());
        List<Correction> corrections =
                slice(archived.corrections(), staged.corrections().size());
        List<VenueWord> words = slice(archived.words(), staged.words().size());
        return fills.isEmpty() && corrections.isEmpty() && words.isEmpty()
                ? null
                : withRows(archived, fills, corrections, words);
    }

    static Order join(Order staged, Order slice) {
        return staged.version() == slice.version()
                ? withRows(
                        slice,
                        joined(staged.fills(), slice.fills()),
                        joined(staged.corrections(), slice.corrections()),
                        joined(staged.words(), slice.words()))
                : slice;
    }

    private static <T> List<T> joined(List<T> first, List<T> next) {
        return Stream.concat(first.stream(), next.stream()).toList();
    }

    private static <T> List<T> slice(List<T> rows, int from) {
        return List.copyOf(rows.subList(from, Math.min(rows.size(), from + ROWS_MAX)));
    }

    private static Order withRows(Order order, List<Fill> fills, List<Correction> corrections, List<VenueWord> words) {
        return new Order(
                order.id(),
                order.number(),
                order.key(),
                order.submitted(),
                order.terms(),
                order.amendments(),
                order.amending(),
                order.stop(),
                order.unanswered(),
                order.childrenMax(),
                order.status(),
                order.children(),
                fills,
                order.arrival(),
                order.notes(),
                order.createdAtMicros(),
                order.updatedAtMicros(),
                order.version(),
                corrections,
                order.hold(),
                order.end(),
                order.timeline(),
                words,
                order.trimmed(),
                order.amendedAt(),
                order.decidedAtMicros(),
                order.inPositions(),
                order.vagueDate(),
                order.forCustomer(),
                order.released());
    }
}
