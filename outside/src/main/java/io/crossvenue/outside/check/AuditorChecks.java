package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Copy;
import io.crossvenue.outside.record.Event.Search;
import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** An auditor learns all that the traders did. */
final class AuditorChecks {
    private AuditorChecks() {}

    static void dropCopy(History history, Tally tally) {
        Map<String, OrderView> latest = new HashMap<>();
        for (Copy copy : history.all(Copy.class)) {
            OrderView before = latest.put(copy.order().orderId(), copy.order());
            tally.expect(before == null || before.version() <= copy.order().version(), "went back", before, copy);
        }
        if (latest.isEmpty() && history.all(Search.class).isEmpty()) {
            return; // The run had no auditor.
        }
        for (OrderHistory order : history.entered()) {
            OrderView closing = order.closing;
            if (closing != null) {
                OrderView copied = latest.get(closing.orderId());
                tally.expect(
                        copied != null && copied.version() >= closing.version(),
                        "its last state was never copied",
                        order);
                if (copied != null) {
                    List<Execution> trades = Stream.concat(copied.fills().stream(), copied.corrections().stream())
                            .toList();
                    tally.expect(
                            trades.containsAll(order.venueExecutions()), "a trade was never copied", order, trades);
                }
            }
        }
    }

    static void searchExact(History history, Tally tally) {
        List<OrderHistory> entered = history.entered();
        for (Search search : history.all(Search.class)) {
            Set<String> found = new HashSet<>();
            for (OrderView view : search.orders()) {
                String owner = history.order(view.clientOrderId())
                        .map(order -> order.intent.trader())
                        .orElse("");
                tally.expect(found.add(view.orderId()), "found twice", view.orderId(), search.sent());
                tally.expect(selects(search, owner, view), "does not match", view, search.sent());
            }
            for (OrderHistory order : entered) {
                // A search asks only for a final status, so an order that once matched still does.
                order.sightings.stream()
                        .filter(seen ->
                                seen.heard() < search.sent() && selects(search, order.intent.trader(), seen.order()))
                        .findFirst()
                        .ifPresent(seen -> tally.expect(
                                found.contains(seen.order().orderId()), "not found", order, search.sent()));
            }
        }
    }

    private static boolean selects(Search search, String owner, OrderView view) {
        return List.of("", owner).contains(search.trader())
                && List.of("", view.contract()).contains(search.contract())
                && List.of("", view.status()).contains(search.status())
                && Micros.parse(view.createdAt()) >= search.from();
    }
}
