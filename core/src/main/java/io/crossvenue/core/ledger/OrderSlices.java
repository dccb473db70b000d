package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings an archived order that is too large for one log entry back into the ledger, a slice to an entry. */
public final class OrderSlices {
    /** A slice has at most this many fills, and as many corrections. */
    private static final int ROWS_MAX = 5_000;

    private OrderSlices() {}

    public static boolean fitsOneEntry(Order order) {
        return order.fills().size() <= ROWS_MAX && order.corrections().size() <= ROWS_MAX;
    }

    /** Whether the report would change the ledger, once that had the order. */
    public static boolean isNews(Ledger ledger, Order archived, Command.Report report) {
        OrderDraft draft = new OrderDraft(archived, 0, 0);
        Stray known = ledger.followUps().strays().get(report.childId());
        LateReport late = new LateReport(draft, report, known);
        return draft.corrected() || !Objects.equals(late.stray, known);
    }

    /** The slice that follows what the ledger has staged of this version. Null if it has it all. */
    public static @Nullable Order next(Ledger ledger, Order archived) {
        Order staged = ledger.followUps().staged().get(archived.id());
        if (staged == null || staged.version() != archived.version()) {
            staged = withRows(archived, List.of(), List.of());
        }
        List<Fill> fills = slice(archived.fills(), staged.fills().size());
        List<Correction> corrections =
                slice(archived.corrections(), staged.corrections().size());
        return fills.isEmpty() && corrections.isEmpty() ? null : withRows(archived, fills, corrections);
    }

    static Order join(Order staged, Order slice) {
        return staged.version() == slice.version()
                ? withRows(
                        slice,
                        Stream.concat(staged.fills().stream(), slice.fills().stream())
                                .toList(),
                        Stream.concat(staged.corrections().stream(), slice.corrections().stream())
                                .toList())
                : slice;
    }

    private static <T> List<T> slice(List<T> rows, int from) {
        return List.copyOf(rows.subList(from, Math.min(rows.size(), from + ROWS_MAX)));
    }

    private static Order withRows(Order order, List<Fill> fills, List<Correction> corrections) {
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
                order.timeline());
    }
}
