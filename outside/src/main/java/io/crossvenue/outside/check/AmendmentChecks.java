package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Amendment;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.OrderView;
import java.util.List;
import java.util.stream.Stream;

/** An amendment is in force once the order shows its terms and no {@code amending}. Only a later one may undo it. */
final class AmendmentChecks {
    private AmendmentChecks() {}

    static void holds(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            List<Amendment> all = order.amendments;
            for (int i = 0; i < all.size(); i++) {
                Amendment amendment = all.get(i);
                List<Amendment> onwards = all.subList(i, all.size());
                for (Sighting seen : order.askedAfter(savedAt(order, amendment))) {
                    OrderView view = seen.order();
                    tally.expect(
                            !history.routing(seen)
                                    || view.amending() != null
                                    || onwards.stream()
                                            .anyMatch(each -> hasLimit(view, each) && view.size() == each.size()),
                            "amendment lost",
                            order,
                            amendment,
                            seen);
                }
                long since = order.firstHeard(view -> hasLimit(view, amendment), report -> false);
                for (VenueChild.Line fill : order.venueFills()) {
                    if (fill.t() - history.clockSlack > since) {
                        Stream<Amendment> allowed = onwards.stream()
                                .filter(each -> each.equals(amendment) || each.t() < fill.t() + history.clockSlack);
                        tally.expect(
                                allowed.anyMatch(each -> order.within(each.limit(), fill)),
                                "broke the new limit",
                                amendment,
                                fill);
                    }
                }
            }
        }
    }

    /** A venue that is said to have reduced or cancelled a child has done so. */
    static void sizeInForce(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            for (Sighting seen : order.amendments.isEmpty() ? List.<Sighting>of() : order.sightings) {
                long size = seen.order().size();
                // Only an order's last amendment raises its size, and that may have come into force since.
                if (order.amendments.get(order.amendments.size() - 1).size() <= size) {
                    long time = seen.heard() + history.clockSlack;
                    long held = order.children.stream()
                            .mapToLong(child -> child.heldAt(time))
                            .sum();
                    tally.expect(held <= size, "the venues hold more than its size", order, seen, held, size);
                }
            }
        }
    }

    private static long savedAt(OrderHistory order, Amendment amendment) {
        return order.calls.stream()
                .filter(call -> call.action() == Action.AMEND && call.succeeded() && call.sent() >= amendment.t())
                .mapToLong(Call::t)
                .min()
                .orElse(VenueChild.NEVER);
    }

    private static boolean hasLimit(OrderView view, Amendment amendment) {
        return view.amending() == null && view.limit().compareTo(amendment.limit()) == 0;
    }
}
