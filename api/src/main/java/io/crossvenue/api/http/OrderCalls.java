package io.crossvenue.api.http;

import io.crossvenue.api.json.Explanation;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.OrderJson;
import io.crossvenue.api.json.OrderParts;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sending, changing and reading orders. */
final class OrderCalls {
    /** The id of the operation. */
    static final String SUBMIT = "submitOrder";

    private static final int NOTE_LENGTH_MAX = 500;

    private final Front front;

    OrderCalls(Front front) {
        this.front = front;
    }

    CompletableFuture<HttpAnswer> submit(HttpCall call) {
        return submit(call.trader(), call.bytes(), call.timing(), call.workers());
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    CompletableFuture<HttpAnswer> submit(Trader trader, byte[] json, Timing timing, Workers workers) {
        JsonFields body = JsonFields.parse(json, OrderJson.ORDER_FIELDS);
        OrderKey key = OrderJson.key(trader.name(), body);
        Terms terms = OrderJson.terms(body, body.choice("timeInForce", TimeInForce.class));
        return front.submit(key, terms, timing)
                // A failure that passed through a stage would be given a stack trace, and a flood is mostly refusals.
                .handle((accepted, failure) -> failure == null
                        ? answer(workers, submitStatus(accepted), accepted.order())
                        : Problem.of(failure).answer().now())
                .thenCompose(answer -> answer);
    }

    CompletableFuture<HttpAnswer> get(HttpCall call) {
        return front.order(call.trader(), named(call)).thenCompose(order -> answer(call, 200, order));
    }

    CompletableFuture<HttpAnswer> explain(HttpCall call) {
        return front.order(call.trader(), named(call))
                .thenCompose(order ->
                        written(call.workers(), List.of(order), () -> HttpAnswer.ok(order, Explanation::write)));
    }

    CompletableFuture<HttpAnswer> cancel(HttpCall call) {
        return front.cancel(call.trader(), named(call))
                .thenCompose(accepted -> answer(call, cancelStatus(accepted), accepted.order()));
    }

    CompletableFuture<HttpAnswer> amend(HttpCall call) {
        Amendment amendment = OrderJson.amendment(call.body("amendId", "size", "limit"));
        return front.amend(call.trader(), named(call), amendment, call.timing())
                .thenCompose(accepted -> answer(call, amendStatus(accepted), accepted.order()));
    }

    CompletableFuture<HttpAnswer> resume(HttpCall call) {
        return front.resume(call.trader().name(), call.path("orderId"), call.timing())
                .thenCompose(order -> answer(call, 200, order));
    }

    CompletableFuture<HttpAnswer> settleByHand(HttpCall call) {
        JsonFields body = call.body("note", "fills", "route");
        String note = body.text("note").strip();
        Refusal.require(
                !note.isEmpty() && note.length() <= NOTE_LENGTH_MAX,
                "note must say how the venue confirmed this, in at most " + NOTE_LENGTH_MAX + " characters");
        List<Execution> fills = body.objects("fills", List.of("execId", "price", "size", "fee")).stream()
                .map(OrderCalls::execution)
                .toList();
        return front.settleByHand(
                        call.trader().name(),
                        call.path("childId"),
                        fills,
                        note,
                        body.has("route") && body.flag("route"),
                        call.timing())
                .thenCompose(order -> answer(call, 200, order));
    }

    static int submitStatus(Front.Accepted accepted) {
        return accepted.changed() ? 201 : 200;
    }

    static int cancelStatus(Front.Accepted accepted) {
        return accepted.changed() || !accepted.order().isFinal() ? 202 : 200;
    }

    static int amendStatus(Front.Accepted accepted) {
        return accepted.changed() ? 202 : 200;
    }

    private static Execution execution(JsonFields fill) {
        OrderKey.checkId("execId", fill.text("execId"));
        Execution given =
                new Execution(fill.text("execId"), fill.price("price"), fill.size("size"), fill.micros("fee"));
        Refusal.require(
                given.feePossible(),
                "fee must be within " + Execution.FEE_MAX_MICROS / 1_000_000 + " dollars of 0 for each contract");
        return given;
    }

    private static OrderRef named(HttpCall call) {
        return new OrderRef.ById(call.path("orderId"));
    }

    static CompletableFuture<HttpAnswer> answer(HttpCall call, int status, Order order) {
        return answer(call.workers(), status, order);
    }

    private static CompletableFuture<HttpAnswer> answer(Workers workers, int status, Order order) {
        return written(workers, List.of(order), () -> HttpAnswer.json(status, order, OrderJson::order));
    }

    static CompletableFuture<HttpAnswer> answer(HttpCall call, Front.Page page) {
        return written(call.workers(), page.orders(), () -> HttpAnswer.ok(page, OrderJson::page));
    }

    private static CompletableFuture<HttpAnswer> written(
            Workers workers, List<Order> orders, Supplier<HttpAnswer> writer) {
        return OrderParts.heavy(orders)
                ? workers.run(writer::get)
                : writer.get().now();
    }
}
