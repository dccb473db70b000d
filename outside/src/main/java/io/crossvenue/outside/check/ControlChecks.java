package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Event.Listing;
import io.crossvenue.outside.record.Event.Push;
import io.crossvenue.outside.record.Event.SmallPush;
import java.util.List;
import java.util.function.BiConsumer;

/** Privacy and the operator's controls. A control holds on every router from the moment that it is confirmed. */
final class ControlChecks {
    private ControlChecks() {}

    static void ownOrdersOnly(History history, Tally tally) {
        for (Call call : history.calls(Action.READ_AS_OTHER)) {
            if (call.conclusive()) {
                tally.expect(call.status() == 404, "a colleague's order did not get 404", call);
            }
        }
        BiConsumer<String, String> shown = (trader, clientOrderId) -> tally.expect(
                history.order(clientOrderId)
                        .filter(order -> order.intent.trader().equals(trader))
                        .isPresent(),
                "shown an order that they never sent",
                trader,
                clientOrderId);
        history.all(Push.class)
                .forEach(push -> shown.accept(push.trader(), push.order().clientOrderId()));
        history.all(SmallPush.class)
                .forEach(push -> shown.accept(push.trader(), push.order().clientOrderId()));
        history.all(Listing.class)
                .forEach(list -> list.orders().forEach(view -> shown.accept(list.trader(), view.clientOrderId())));
        history.all(Fix.class).stream()
                .filter(Fix::reportsOrder)
                .forEach(report -> shown.accept(report.trader(), report.clientOrderId()));
    }

    static void sizeLimit(History history, Tally tally) {
        for (Call call : history.calls(Action.SUBMIT_TOO_LARGE)) {
            tally.expect(!history.order(call.subject()).orElseThrow().entered(), "entered above the limit", call);
        }
    }

    static void killSwitch(History history, Tally tally) {
        List<Call> unkills = history.calls(Action.UNKILL);
        for (Call kill :
                history.calls(Action.KILL).stream().filter(Call::succeeded).toList()) {
            long lifted = unkills.stream()
                    .filter(call -> call.subject().equals(kill.subject()))
                    .mapToLong(Call::sent)
                    .min()
                    .orElse(VenueChild.NEVER);
            for (OrderHistory order : history.ordersOf(kill.subject())) {
                if (order.acknowledgedAt() < kill.sent()) {
                    for (Sighting seen : order.askedAfter(lifted)) {
                        tally.expect(!history.routing(seen), "outlived the kill switch", order, seen);
                    }
                } else if (order.intent.t() > kill.t() && order.intent.t() < lifted) {
                    tally.expect(order.acknowledgedAt() > lifted, "entered past the kill switch", order);
                }
            }
        }
    }

    static void revokedKey(History history, Tally tally) {
        List<Call> uses = history.calls(Action.USE_REVOKED_KEY);
        for (Call revoke :
                history.calls(Action.REVOKE).stream().filter(Call::conclusive).toList()) {
            for (Call use : uses) {
                if (use.trader().equals(revoke.subject()) && use.sent() > revoke.t()) {
                    tally.expect(!use.succeeded(), "a revoked key worked", revoke, use);
                }
            }
            for (OrderHistory order : history.ordersOf(revoke.subject())) {
                if (order.intent.t() > revoke.t()) {
                    tally.expect(
                            order.sightings.stream().noneMatch(seen -> seen.asked() == Sighting.PUSHED),
                            "a revoked key's stream heard a new order",
                            order);
                }
            }
        }
    }
}
