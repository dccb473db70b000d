package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.session.MessageSink;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.platform.Host;
import io.crossvenue.router.front.Front;
import java.util.concurrent.CompletableFuture;

/**
 * What a request needs of the session that it came in on.
 *
 * @param trader never an operator: over FIX, everyone sees only their own orders
 */
record SessionContext(
        Trader trader,
        Host host,
        Front front,
        ClusterRequests calls,
        MessageSink sink,
        Answers answers,
        ReportedOrders reportedOrders,
        Reporter reporter,
        Checkpoints checkpoints) {

    /** The order that has this name, or else the one that a cancel with this ClOrdID was for. */
    CompletableFuture<Order> find(OrderRef ref) {
        return front.order(trader, ref)
                .exceptionallyCompose(failure -> ref instanceof OrderRef.ByKey named
                                && ClusterRequests.refusalIn(failure).kind() == Refusal.Kind.NOT_FOUND
                        ? front.order(
                                trader,
                                new OrderRef.ByKey(
                                        named.key().ofCancel(named.key().clientOrderId())))
                        : CompletableFuture.failedFuture(failure));
    }
}
