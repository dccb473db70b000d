package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.OrderJson;
import io.crossvenue.api.json.OrderParts;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.front.PendingAnswer;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Several cancels, amendments and new orders in one request. Each goes its own way, and has its own outcome. */
final class OrderBatch {
    private static final int CHANGES_MAX = 100;

    private final Front front;
    private final Capacity.Pool requests;
    private final CancelTurns turns;

    /** A change that has been read, and not yet sent. */
    private record Change(
            Function<Timing, CompletableFuture<Front.Accepted>> send, ToIntFunction<Front.Accepted> status) {}

    OrderBatch(ApiThread apiThread, Capacity.Pool requests) {
        this.requests = requests;
        front = apiThread.front();
        turns = new CancelTurns(apiThread.loop());
    }

    CompletableFuture<HttpAnswer> send(HttpCall call) {
        return turns.inTurn(call.trader().name(), () -> sendNow(call));
    }

    /** All of the body is read first, so that bad input changes nothing. */
    private CompletableFuture<HttpAnswer> sendNow(HttpCall call) {
        call.requireKeyValidIn(front.desk());
        JsonFields body = call.body("cancel", "amend", "submit");
        Trader trader = call.trader();
        List<Change> cancels = read(body, "cancel", List.of("orderId"), item -> cancel(trader, item));
        Map<String, List<Change>> changes = new LinkedHashMap<>();
        Map<OrderRef, List<String>> amendIds = new HashMap<>();
        changes.put("cancel", cancels);
        changes.put(
                "amend",
                read(
                        body,
                        "amend",
                        List.of("orderId", "amendId", "size", "limit"),
                        item -> amend(trader, item, amendIds)));
        changes.put("submit", read(body, "submit", OrderJson.ORDER_FIELDS, item -> submit(trader, item)));
        int count = changes.values().stream().mapToInt(List::size).sum();
        Refusal.require(
                count >= 1 && count <= CHANGES_MAX,
                "give from 1 to " + CHANGES_MAX + " changes in cancel, amend and submit");
        Runnable giveBack = () -> {};
        try {
            giveBack = admit(call, count > cancels.size());
        } catch (Refusal | Problem refusal) {
            if (cancels.isEmpty()) {
                throw refusal;
            }
            Change refused = new Change(timing -> CompletableFuture.failedFuture(refusal), accepted -> 0);
            changes.replaceAll(
                    (name, list) -> name.equals("cancel") ? list : Collections.nCopies(list.size(), refused));
        }
        Runnable ended = turns.began(trader.name(), cancels.size());
        return start(call, changes, giveBack).whenComplete((answer, failure) -> ended.run());
    }

    /** Returns what gives its place back. Cancels need none, and go ahead even if the rest is refused. */
    private Runnable admit(HttpCall call, boolean needsPlace) {
        if (needsPlace && ConnectionWatch.of(call.request()).clientGone()) {
            throw Problem.clientGone();
        }
        return needsPlace ? requests.take(call.trader()) : () -> {};
    }

    private static CompletableFuture<HttpAnswer> start(
            HttpCall call, Map<String, List<Change>> changes, Runnable giveBack) {
        List<CompletableFuture<?>> sent = new ArrayList<>();
        Map<String, List<CompletableFuture<Buffer>>> outcomes = new LinkedHashMap<>();
        changes.forEach((name, list) -> outcomes.put(
                name,
                list.stream()
                        .map(change -> start(change, call.timing().part(sent.size()), sent))
                        .toList()));
        ConnectionWatch.of(call.request())
                .abandonIfClosed(new PendingAnswer<>(() -> sent.forEach(PendingAnswer::abandon)));
        return CompletableFuture.allOf(
                        outcomes.values().stream().flatMap(List::stream).toArray(CompletableFuture[]::new))
                .whenComplete((done, failure) -> giveBack.run())
                .thenApply(done -> HttpAnswer.ok(
                        outcomes,
                        (out, all) -> all.forEach((name, list) -> out.rendered(
                                name, list.stream().map(CompletableFuture::join).toList()))));
    }

    private static List<Change> read(
            JsonFields body, String name, List<String> fields, Function<JsonFields, Change> reader) {
        return body.has(name) ? body.objects(name, fields).stream().map(reader).toList() : List.of();
    }

    private Change cancel(Trader trader, JsonFields item) {
        OrderRef order = new OrderRef.ById(item.text("orderId"));
        return new Change(timing -> front.cancel(trader, order), OrderCalls::cancelStatus);
    }

    private Change amend(Trader trader, JsonFields item, Map<OrderRef, List<String>> idsByOrder) {
        OrderRef order = new OrderRef.ById(item.text("orderId"));
        Amendment amendment = OrderJson.amendment(item);
        List<String> ids = idsByOrder.computeIfAbsent(order, first -> new ArrayList<>());
        ids.add(amendment.id());
        int next = ids.size();
        return new Change(
                timing -> front.amend(
                        trader, order, amendment, timing.followedBy(List.copyOf(ids.subList(next, ids.size())))),
                OrderCalls::amendStatus);
    }

    private Change submit(Trader trader, JsonFields item) {
        OrderKey key = OrderJson.key(trader.name(), item);
        Terms terms = OrderJson.terms(item, item.choice("timeInForce", TimeInForce.class));
        return new Change(timing -> front.submit(key, terms, timing), OrderCalls::submitStatus);
    }

    /**
     * Whatever becomes of one change, even at once, the others' outcomes must still be told. Each is rendered as it comes, and
     * only that is kept, since a hundred whole orders could fill the heap.
     */
    private static CompletableFuture<Buffer> start(Change change, Timing timing, List<CompletableFuture<?>> sent) {
        CompletableFuture<Front.Accepted> answer;
        try {
            answer = change.send.apply(timing);
        } catch (RuntimeException failure) {
            answer = CompletableFuture.failedFuture(failure);
        }
        CompletableFuture<Buffer> outcome = answer.handle((accepted, failure) -> failure == null
                ? saved(change.status.applyAsInt(accepted), accepted.order())
                : JsonOut.render(Problem.of(failure), (out, problem) -> problem.write(out)));
        sent.add(outcome);
        return outcome;
    }

    private static Buffer saved(int status, Order order) {
        OrderParts parts = OrderParts.small(
                order, order.fills().size(), order.corrections().size());
        return JsonOut.render(
                parts, (out, shown) -> out.number("status", status).object("order", shown, OrderJson::write));
    }
}
