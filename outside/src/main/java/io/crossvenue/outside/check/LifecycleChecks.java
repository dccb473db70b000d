package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Amendment;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.OrderView;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** An acknowledged order, cancel or amendment is never forgotten, and every order ends once. */
final class LifecycleChecks {
    private LifecycleChecks() {}

    static void kept(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            tally.expect(order.closing != null, "missing from the closing list", order);
            for (Call call : order.calls) {
                if (call.action() != Action.READ_AS_OTHER && call.sent() > order.acknowledgedAt()) {
                    tally.expect(call.status() != 404, "denied", order, call);
                }
            }
        }
    }

    static void ends(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            if (order.closing != null) {
                tally.expect(order.closing.ended(), "still open", order.closing);
            }
        }
    }

    static void finalStays(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            order.sightings.stream()
                    .map(Sighting::order)
                    .filter(OrderView::ended)
                    .min(Comparator.comparingLong(OrderView::version))
                    .ifPresent(first -> {
                        for (Sighting seen : order.sightings) {
                            if (seen.order().version() >= first.version()) {
                                tally.expect(
                                        result(seen.order()).equals(result(first)),
                                        "changed after its end",
                                        first,
                                        seen.order());
                            }
                        }
                    });
        }
    }

    static void cancelHolds(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            for (Call cancel : order.calls(Action.CANCEL)) {
                OrderView answer = cancel.order();
                if (answer == null) {
                    continue;
                }
                for (Sighting seen : order.askedAfter(cancel.t())) {
                    tally.expect(!seen.order().routing(), "working after its cancel", order, seen);
                }
                for (VenueChild child : order.children) {
                    boolean known = answer.children().contains(new OrderView.ChildView(child.order.id()));
                    tally.expect(known, "a new child after the cancel", order, child);
                }
            }
        }
    }

    static void amendmentHolds(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            Amendment amendment = order.amendment;
            if (amendment == null) {
                continue;
            }
            Predicate<OrderView> inForce =
                    view -> view.amending() == null && view.limit().compareTo(amendment.limit()) == 0;
            for (Call call : order.calls(Action.AMEND)) {
                for (Sighting seen : call.succeeded() ? order.askedAfter(call.t()) : List.<Sighting>of()) {
                    OrderView view = seen.order();
                    tally.expect(
                            !view.routing() || view.amending() != null || inForce.test(view),
                            "amendment lost",
                            order,
                            seen);
                }
            }
            long since = order.firstHeard(inForce, report -> false);
            for (VenueChild.Line fill : order.venueFills()) {
                if (fill.t() - history.clockSlack > since) {
                    tally.expect(order.within(amendment.limit(), fill), "broke the new limit", amendment, fill);
                }
            }
        }
    }

    private static List<Object> result(OrderView order) {
        return List.of(order.status(), order.size(), order.filled(), order.fills());
    }
}
