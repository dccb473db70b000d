package io.crossvenue.lab.sim;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.lab.audit.Violations;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks that a corrected or hand-settled order ends with its venues' size, value and fees, child by child. */
final class MoneyCheck {
    /** What a venue did less than this long before the traders left need not have reached them. */
    private static final long HEARD_WITHIN_MICROS = 10_000_000;

    private final SimVenues venues;
    private final long dueMicros;

    private record Totals(long hundredths, long valueMicros, long feesMicros) {
        static Totals of(Stream<Execution> fills) {
            return fills.map(fill ->
                            new Totals(fill.size(), Sizes.valueMicros(fill.price(), fill.size()), fill.feeMicros()))
                    .reduce(
                            new Totals(0, 0, 0),
                            (a, b) -> new Totals(
                                    a.hundredths + b.hundredths,
                                    a.valueMicros + b.valueMicros,
                                    a.feesMicros + b.feesMicros));
        }
    }

    MoneyCheck(SimVenues venues, long tradersLeftMicros) {
        this.venues = venues;
        dueMicros = tradersLeftMicros - HEARD_WITHIN_MICROS;
    }

    void check(Order order, Violations violations) {
        for (Child child : order.children()) {
            if (child.settled()
                    && (child.settledByHand() || !order.corrections().isEmpty())) {
                check(order, child, violations);
            }
        }
    }

    private void check(Order order, Child child, Violations violations) {
        List<Execution> record = venues.executionsOf(order, child);
        for (Execution each : record) {
            Restatement how = each.restatement();
            if ((how == null ? each.venueAtMicros() : how.venueAtMicros()) > dueMicros) {
                return;
            }
        }
        Totals theirs = Totals.of(standing(record).stream());
        Totals ours = Totals.of(order.netFills().stream()
                .filter(fill -> fill.childId().equals(child.id()))
                .map(MoneyCheck::figures));
        if (!ours.equals(theirs)) {
            violations.add("wrong-money", child.id() + " shows " + ours + ", but its venue has " + theirs);
        }
    }

    /** What is left of a venue's record of a child after its corrections. */
    static Collection<Execution> standing(List<Execution> record) {
        Map<String, Execution> standing = new HashMap<>();
        for (Execution each : record) {
            Restatement how = each.restatement();
            standing.compute(each.execId(), (id, old) -> how != null && how.bust() ? null : each);
        }
        return standing.values();
    }

    private static Execution figures(Fill fill) {
        return new Execution(fill.execId(), fill.price(), fill.size(), fill.feeMicros());
    }
}
