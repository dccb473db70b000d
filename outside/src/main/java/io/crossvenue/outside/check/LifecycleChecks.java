package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.OrderView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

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
                if (!cancel.succeeded()) {
                    continue;
                }
                for (Sighting seen : order.askedAfter(cancel.t())) {
                    tally.expect(!history.routing(seen), "working after its cancel", order, seen);
                }
                // A batch's answer does not list every child, so the next read stands in for it.
                Optional.ofNullable(cancel.order())
                        .or(() -> order.askedAfter(cancel.t()).stream()
                                .map(Sighting::order)
                                .findFirst())
                        .ifPresent(answer -> {
                            long unknown = order.children.stream()
                                    .filter(child -> !child.listedIn(answer))
                                    .count();
                            tally.expect(
                                    unknown <= answer.trimmedChildren(),
                                    "a new child after the cancel",
                                    order,
                                    order.children);
                        });
            }
        }
    }

    private static List<Object> result(OrderView order) {
        return List.of(order.status(), order.size(), order.filled(), order.fills());
    }
}
