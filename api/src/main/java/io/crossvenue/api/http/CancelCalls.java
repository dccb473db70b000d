package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.Words;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.router.front.Front;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The cancels that name no {@code orderId}: of all that match, by the trader's own id, and by a lease. */
final class CancelCalls {
    private static final Pattern FILLED_QUERY = Pattern.compile("[^&=;]+=[^&;]+(&[^&=;]+=[^&;]+){0,3}");

    private final Front front;

    CancelCalls(Front front) {
        this.front = front;
    }

    /** A part that is left out selects more, so no slip may pass for that: an unset variable, say, or a stray separator. */
    CompletableFuture<HttpAnswer> cancel(HttpCall call) {
        Query query = call.query("contract", "side", "account", "clientOrderId");
        String raw = call.request().query();
        Refusal.require(
                raw == null || FILLED_QUERY.matcher(raw).matches(),
                "every parameter of a cancel must have a name and a value; to cancel all your orders, give no query");
        return query.text("clientOrderId").isEmpty() ? cancelAll(call, query) : cancelById(call, query);
    }

    CompletableFuture<HttpAnswer> renewLease(HttpCall call) {
        long ttlMillis = call.body("ttlMs").whole("ttlMs", Lease.TTL_MILLIS_MIN, Lease.TTL_MILLIS_MAX);
        Lease lease = new Lease(new Lease.Id(call.trader().name(), call.path("name")), (int) ttlMillis).checked();
        return front.renewLease(lease, call.timing())
                .thenApply(saved -> HttpAnswer.ok(
                        lease, (out, held) -> out.text("name", held.id().name()).number("ttlMs", held.ttlMillis())));
    }

    private CompletableFuture<HttpAnswer> cancelAll(HttpCall call, Query query) {
        String account = query.text("account");
        if (!account.isEmpty()) {
            OrderKey.checkId("account", account);
        }
        Side side = query.text("side").isEmpty() ? null : Words.choice("side", query.text("side"), Side.class);
        OrderSelection orders = new OrderSelection(call.trader().name(), query.text("contract"), side, account, "");
        return front.cancelAll(orders, call.timing())
                .thenApply(saved -> HttpAnswer.json(202, orders, CancelCalls::selection));
    }

    private CompletableFuture<HttpAnswer> cancelById(HttpCall call, Query query) {
        Refusal.require(!query.text("contract").isEmpty(), "clientOrderId names an order only with its contract");
        Refusal.require(
                query.text("side").isEmpty() && query.text("account").isEmpty(),
                "a cancel by clientOrderId takes no side or account");
        OrderKey key =
                new OrderKey(call.trader().name(), query.text("contract"), query.text("clientOrderId")).checked();
        return front.cancelOrBar(key).thenCompose(outcome -> {
            Front.Accepted found = outcome.order();
            return found != null
                    ? OrderCalls.answer(call, OrderCalls.cancelStatus(found), found.order())
                    : HttpAnswer.json(
                                    202,
                                    key,
                                    (out, barred) -> out.text("trader", barred.trader())
                                            .text("contract", barred.contract())
                                            .text("clientOrderId", barred.clientOrderId())
                                            .time("barredUntil", outcome.barredUntilMicros()))
                            .now();
        });
    }

    private static void selection(JsonOut out, OrderSelection orders) {
        out.text("trader", orders.trader()).textIfAny("contract", orders.contract());
        if (orders.side() != null) {
            out.word("side", orders.side());
        }
        out.textIfAny("account", orders.account());
    }
}
