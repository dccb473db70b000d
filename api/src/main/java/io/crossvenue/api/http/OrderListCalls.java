package io.crossvenue.api.http;

import io.crossvenue.api.json.Words;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.Status;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists and searches of orders. */
final class OrderListCalls {
    private static final int PAGE = 100;

    private final Front front;
    private final Capacity.Pool searches;

    OrderListCalls(Front front, Capacity.Pool searches) {
        this.front = front;
        this.searches = searches;
    }

    CompletableFuture<HttpAnswer> list(HttpCall call) {
        Query query = listQuery(call, "open");
        return find(call, query, call.trader().name(), query.flag("open"));
    }

    CompletableFuture<HttpAnswer> listOfDesk(HttpCall call) {
        Query query = listQuery(call, "trader");
        return find(
                call,
                query,
                query.text("trader"),
                query.text("status").isEmpty() && query.text("from").isEmpty());
    }

    private static Query listQuery(HttpCall call, String ownParameter) {
        return call.query(
                ownParameter, "contract", "clientOrderId", "account", "status", "from", "to", "cursor", "limit");
    }

    private CompletableFuture<HttpAnswer> find(HttpCall call, Query query, String trader, boolean openOnly) {
        OrderFilter filter = new OrderFilter(
                trader,
                query.text("contract"),
                query.text("clientOrderId"),
                query.account(),
                statuses(query.text("status"), openOnly),
                query.time("from", 0),
                query.time("to", Long.MAX_VALUE));
        Refusal.require(filter.fromMicros() < filter.toMicros(), "from must be before to");
        Refusal.require(!(openOnly && filter.wantsFinished()), "open=true rules out a final status");
        if (whyUnknown(filter, front.desk()) == null) {
            return search(call, query, filter);
        }
        // The name may have just been added through another router.
        return front.confirmDesk().thenCompose(desk -> {
            Refusal unknown = whyUnknown(filter, desk);
            return unknown == null ? search(call, query, filter) : CompletableFuture.failedFuture(unknown);
        });
    }

    /** A misspelt name must not read as having no orders. */
    private static @Nullable Refusal whyUnknown(OrderFilter filter, Desk desk) {
        String contract = filter.contract();
        if (!contract.isEmpty() && !desk.knowsContract(contract)) {
            return new Refusal(RefusalCode.UNKNOWN_CONTRACT, "unknown contract " + Words.quoted(contract));
        }
        return filter.trader().isEmpty() || desk.trader(filter.trader()) != null
                ? null
                : new Refusal(RefusalCode.NOT_FOUND, "unknown trader " + Words.quoted(filter.trader()));
    }

    private CompletableFuture<HttpAnswer> search(HttpCall call, Query query, OrderFilter filter) {
        String trader = filter.trader();
        String by = call.trader().name();
        CompletableFuture<Front.Page> found;
        if (filter.plain() && trader.equals(by)) {
            found = front.orders(by, !filter.wantsFinished(), query.cursor(), query.limit(PAGE));
        } else if (filter.plain() && trader.isEmpty() && !filter.wantsFinished()) {
            found = front.allOpenOrders(query.cursor(), query.limit(PAGE));
        } else {
            Cursor cursor = query.cursor();
            int limit = query.limit(PAGE);
            Runnable giveBack = searches.take(call.trader());
            found = front.findOrders(by, filter, cursor, limit).whenComplete((page, failure) -> giveBack.run());
        }
        return found.thenCompose(page -> OrderCalls.answer(call, page));
    }

    private static List<Status> statuses(String words, boolean openOnly) {
        if (words.isEmpty()) {
            return openOnly ? OrderFilter.OPEN : List.of();
        }
        return Stream.of(words.split(",", -1))
                .map(word -> Words.choice("status", word, Status.class))
                .distinct()
                .toList();
    }
}
