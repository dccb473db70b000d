package io.crossvenue.api.http;

import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lists all the orders that name one account, newest first. The archive finds them without reading the trader's others. */
record OrdersOfAccount(Front front, String trader, String account) {
    private static final int PAGE = 250;

    /** A search does not say which trades the archive has removed, so a plain list is asked for that afterwards. */
    CompletableFuture<Front.Page> page(Cursor at) {
        OrderFilter filter = new OrderFilter(trader, "", "", account, List.of(), 0, Long.MAX_VALUE);
        return front.findOrders(trader, filter, at, PAGE)
                .thenCompose(found -> front.allFinishedOrders(0, Cursor.START, 1)
                        .thenApply(oldest -> new Front.Page(found.orders(), found.next(), oldest.removed())));
    }
}
