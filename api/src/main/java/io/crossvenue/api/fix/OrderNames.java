package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.ReportedOrders;
import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Traces each name that a session uses to its order. An engine names an order by its last request without waiting for the
 * answer, so a request's ClOrdID counts as a name while it is under way, and until the engine has read its refusal.
 * From then on it names no order.
 */
final class OrderNames {
    static final int REFUSED_MAX = 1_000;

    /** Through how many requests a name is traced in a replay. A busy quoter's chain may never break, and would be replayed whole. */
    static final int CHAIN_MAX = 100;

    private final OrderFinder finder;
    private final ReportedOrders reportedOrders;
    private final AcceptorSession session;
    private final Map<OrderRef, Given> given = new HashMap<>();
    /** Oldest first. */
    private final Set<OrderRef> refused = new LinkedHashSet<>();
    /** The ClOrdIDs of the cancels and replacements that no order has taken, oldest first. */
    private final Set<String> refusedChanges = new LinkedHashSet<>();

    private boolean forgotRefusedChanges;

    /** @param chain the numbers of the messages that a replay needs in order to trace the name again, ending with its own */
    record Given(CompletableFuture<Subject> subject, List<Long> chain) {
        long since() {
            return Collections.min(chain);
        }

        long sequence() {
            return chain.get(chain.size() - 1);
        }

        private Given namedAs(OrderRef ref, long sequence) {
            List<Long> longer = new ArrayList<>(chain.subList(Math.max(0, chain.size() - CHAIN_MAX), chain.size()));
            longer.add(sequence);
            return new Given(subject.thenApply(earlier -> earlier.namedAs(ref)), longer);
        }
    }

    OrderNames(OrderFinder finder, ReportedOrders reportedOrders, AcceptorSession session) {
        this.session = session;
        this.finder = finder;
        this.reportedOrders = reportedOrders;
    }

    static Given ofNewOrder(OrderKey key, long sequence) {
        OrderRef ref = new OrderRef.ByKey(key);
        return new Given(
                CompletableFuture.completedFuture(new Subject(ref, ref, Subject.Root.SENT_HERE, true)),
                List.of(sequence));
    }

    /**
     * For the message with this number. It never fails, and asks the cluster only about a name that the session does not know.
     *
     * @param resentOrders an order is unanswered that was first sent on another connection, where it may have had changes
     */
    Given trace(OrderRef ref, long sequence, boolean resentOrders) {
        ReportedOrder known = reportedOrders.get(ref);
        if (known != null) {
            Subject subject = new Subject(ref, new OrderRef.ByKey(known.order().key()), Subject.Root.ORDER, true);
            return new Given(CompletableFuture.completedFuture(subject), List.of(sequence));
        }
        Given earlier = given.get(ref);
        if (earlier != null) {
            return earlier.namedAs(ref, sequence);
        }
        boolean perhapsAChange = resentOrders
                || forgotRefusedChanges
                || (ref instanceof OrderRef.ByKey byKey
                        && refusedChanges.contains(byKey.key().clientOrderId()));
        return new Given(
                finder.trace(ref, perhapsAChange ? Subject.Root.PERHAPS_A_CHANGE : Subject.Root.UNKNOWN),
                List.of(sequence));
    }

    /** A cancel or a replacement with this ClOrdID has been refused, so its order goes on under another name. */
    void refusedChange(String clOrdId) {
        if (refusedChanges.add(clOrdId) && refusedChanges.size() > REFUSED_MAX) {
            refusedChanges.remove(refusedChanges.iterator().next());
            forgotRefusedChanges = true;
        }
    }

    /** Notes a request's own ClOrdID, and returns the task to run once the request has been answered. */
    Runnable give(OrderKey name, Given about, boolean ofChange) {
        OrderRef ref = new OrderRef.ByKey(name);
        given.put(ref, about);
        refused.remove(ref);
        return () -> {
            if (reportedOrders.toldOf(name) || cancelled(name, about.subject.getNow(null))) {
                given.remove(ref, about);
                return;
            } else if (ofChange) {
                refusedChange(name.clientOrderId());
            }
            if (refused.add(ref) && refused.size() > REFUSED_MAX) {
                OrderRef oldest = refused.iterator().next();
                refused.remove(oldest);
                given.remove(oldest);
            }
        };
    }

    /** Whether a cancel with this ClOrdID has ended this order, and not an earlier one. */
    private boolean cancelled(OrderKey name, @Nullable Subject subject) {
        ReportedOrder ended = reportedOrders.get(new OrderRef.ByKey(name.ofCancel(name.clientOrderId())));
        return ended != null && subject != null && ended.equals(reportedOrders.get(subject.root()));
    }

    /**
     * A cancel or replacement has been answered. If its order has not taken its ClOrdID, that lapses once the answer is read.
     *
     * @param gone runs once no request can be traced through this one any more
     */
    void expireOnceRead(OrderKey name, Given about, Runnable gone) {
        OrderRef ref = new OrderRef.ByKey(name);
        if (!given.containsKey(ref)) {
            gone.run();
            return;
        }
        session.onceAllRead(() -> {
            if (given.remove(ref, about)) {
                refused.remove(ref);
            }
            gone.run();
        });
    }
}
