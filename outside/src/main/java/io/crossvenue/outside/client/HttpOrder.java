package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Amendment;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One order's life over HTTP. Each call goes to a random router. */
record HttpOrder(Caller owner, Caller colleague, Terms terms) {
    private static final int REFUSALS_MAX = 3;

    void play() throws InterruptedException {
        OrderView order = submit();
        if (order == null) {
            return;
        }
        owner.once(Request.read(order));
        if (Chance.percent(10)) {
            owner.once(Request.submit(Action.SUBMIT_OTHER_TERMS, terms.withSize(terms.size() + 1)));
            colleague.once(Request.on(order, Action.READ_AS_OTHER, "GET", null));
        }
        if (!terms.timeInForce().equals("ioc")) {
            amendAndCancel(order);
        }
        if (Chance.percent(40)) {
            // By now the order may have left the leader's memory, or its leader may have changed.
            Chance.pause(1000, 15_000);
            owner.once(Request.submit(Action.SUBMIT, terms));
            owner.once(Request.read(order));
        }
    }

    /** Gives up after a few refusals, but never while an attempt may have been saved. */
    private @Nullable OrderView submit() throws InterruptedException {
        Request request = Request.submit(Action.SUBMIT, terms);
        for (int refusals = 0; refusals < REFUSALS_MAX; refusals++) {
            Call call = owner.once(request).call();
            if (call.conclusive()) {
                return call.order();
            }
            if (!call.savedNothing()) {
                return owner.persist(request).call().order();
            }
            Chance.pause(20, 200);
        }
        return null;
    }

    private void amendAndCancel(OrderView order) throws InterruptedException {
        Chance.pause(0, 2000);
        if (Chance.percent(50)) {
            Amendment amendment = OrderDraw.amend(terms);
            owner.record(amendment);
            Map<String, Object> body = Map.of(
                    "amendId", terms.clientOrderId() + "/amend", "size", amendment.size(), "limit", amendment.limit());
            owner.persist(Request.on(order, Action.AMEND, "PATCH", body));
            owner.once(Request.read(order));
            Chance.pause(0, 4000);
        }
        if (terms.timeInForce().equals("gtc") || Chance.percent(30)) {
            owner.persist(Request.on(order, Action.CANCEL, "DELETE", null));
            owner.once(Request.read(order));
        }
    }
}
