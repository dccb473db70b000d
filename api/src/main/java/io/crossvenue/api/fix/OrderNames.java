package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Traces each name that a session uses to its order. An engine names an order by its last request without waiting for the
 * answer, so a request's ClOrdID counts as a name while it is under way, and until the engine has read its refusal.
 * From then on it names no order, since the trader may have given it to a new one that this router cannot see.
 */
final class OrderNames {
    static final int REFUSED_MAX = 1_000;

    private final OrderFinder finder;
    private final ReportedOrders reportedOrders;
    private final AcceptorSession session;
    private final Map<OrderRef, CompletableFuture<Subject>> given = new HashMap<>();
    /** Oldest first. */
    private final Set<OrderRef> refused = new LinkedHashSet<>();

    OrderNames(OrderFinder finder, ReportedOrders reportedOrders, AcceptorSession session) {
        this.session = session;
        this.finder = finder;
        this.reportedOrders = reportedOrders;
    }

    static CompletableFuture<Subject> ofNewOrder(OrderKey key) {
        OrderRef ref = new OrderRef.ByKey(key);
        return CompletableFuture.completedFuture(new Subject(ref, ref, true, true));
    }

    /** It never fails, and asks the cluster only about a name that the session does not know. */
    CompletableFuture<Subject> trace(OrderRef ref) {
        ReportedOrder known = reportedOrders.get(ref);
        if (known != null) {
            return CompletableFuture.completedFuture(
                    new Subject(ref, new OrderRef.ByKey(known.order().key()), true));
        }
        CompletableFuture<Subject> earlier = given.get(ref);
        if (earlier != null) {
            return earlier.thenApply(subject -> subject.namedAs(ref));
        }
        return finder.trace(ref);
    }

    /** Notes a request's own ClOrdID, and returns the task to run once the request has been answered. */
    Runnable give(OrderKey name, CompletableFuture<Subject> subject) {
        OrderRef ref = new OrderRef.ByKey(name);
        given.put(ref, subject);
        refused.remove(ref);
        return () -> {
            if (reportedOrders.toldOf(name) || reportedOrders.toldOf(name.ofCancel(name.clientOrderId()))) {
                given.remove(ref, subject);
            } else if (refused.add(ref) && refused.size() > REFUSED_MAX) {
                OrderRef oldest = refused.iterator().next();
                refused.remove(oldest);
                given.remove(oldest);
            }
        };
    }

    /** A cancel or replacement has been answered. If its order has not taken its ClOrdID, that lapses once the answer is read. */
    void expireOnceRead(OrderKey name, CompletableFuture<Subject> subject) {
        OrderRef ref = new OrderRef.ByKey(name);
        if (given.containsKey(ref)) {
            session.onceAllRead(() -> {
                if (given.remove(ref, subject)) {
                    refused.remove(ref);
                }
            });
        }
    }
}
