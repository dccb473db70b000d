package io.crossvenue.core.position;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Basis;
import io.crossvenue.core.position.SpanEdge.Entry;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Works out a past cost from its neighbours' records, since an adjustment of release 0.5.0 has none of its own. */
final class UnrecordedCost {
    private static final Comparator<Entry> IN_TIME =
            Comparator.comparingLong(Entry::atMicros).thenComparingLong(Entry::version);

    private UnrecordedCost() {}

    /** After these bookings, which left this size. It books them again from the last that had a record or began flat. */
    static Optional<Cost> after(List<Entry> bookings, long size) {
        List<Entry> inTime = bookings.stream().sorted(IN_TIME).toList();
        long held = size;
        for (int first = inTime.size() - 1; first >= 0; first--) {
            held -= inTime.get(first).posting().size();
            Basis recorded = inTime.get(first).heldBefore();
            if (recorded != null || held == 0) {
                Cost cost = recorded == null ? Cost.NONE : Cost.of(recorded);
                for (Entry each : inTime.subList(first, inTime.size())) {
                    Booking was = each.posting().was();
                    Booking now = each.posting().now();
                    // One that passes zero opens size at the price of an earlier close, which no record has.
                    if (was != null
                            && cost.size()
                                            * Long.signum(
                                                    cost.size() + each.posting().size())
                                    <= 0
                            && cost.soldMicros() == 0) {
                        return Optional.empty();
                    }
                    cost = was == null ? cost.trade(now.size(), now.price()) : cost.correctedWithoutRecord(was, now);
                }
                return Optional.of(cost);
            }
        }
        return Optional.empty();
    }

    /** Before these adjustments, which left this cost. Empty if one is an undo, or closed all that was held. */
    static Optional<Cost> before(List<Entry> adjustments, Cost left) {
        Cost cost = left;
        for (Entry each : adjustments.stream().sorted(IN_TIME.reversed()).toList()) {
            Booking trade = each.posting().now();
            long held = cost.size() - trade.size();
            boolean closed = RunningCost.opposite(held, trade.size());
            if (each.posting().was() != null || (closed && Math.abs(trade.size()) >= Math.abs(held))) {
                return Optional.empty();
            }
            cost = new Cost(
                    held,
                    closed
                            ? RunningCost.share(cost.basisMicros(), held, cost.size())
                            : cost.basisMicros() - Sizes.valueMicros(trade.price(), trade.size()));
        }
        return Optional.of(cost);
    }
}
