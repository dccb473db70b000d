package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.front.Front;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks up a trader's orders by the names that FIX has for them. It needs no open session. */
record OrderFinder(Front front, Trader trader, LogonEpoch epoch, FirstSentOrders own) {
    /** It never fails. {@code otherwise} is what the session knows of the name in case no order has it. */
    CompletableFuture<Subject> trace(OrderRef ref, Subject.Root otherwise) {
        return front.order(trader, ref)
                .thenApply(order -> new Subject(ref, new OrderRef.ByKey(order.key()), Subject.Root.ORDER, true))
                .exceptionally(failure ->
                        new Subject(ref, ref, otherwise, !ClusterRequests.passing(ClusterRequests.refusalIn(failure))));
    }

    /** The order that has this ClOrdID now, as its own, a replacement's or a cancel's. */
    CompletableFuture<Order> read(OrderKey key) {
        return orElse(front.order(trader, new OrderRef.ByKey(key)), () -> cancelledBy(key));
    }

    /**
     * The order that a request means. Otherwise it fails once nothing that was sent earlier can give an order that name: with
     * {@code CONFLICT} if the trader may mean a live order by it all the same, and else with {@code NOT_FOUND}.
     */
    CompletableFuture<Order> findOrRuleOut(Subject subject) {
        if (subject.root().equals(subject.named()) || !(subject.named() instanceof OrderRef.ByKey named)) {
            return findRoot(subject);
        }
        return orCancelledBy(orElse(front.order(trader, named), () -> findRoot(subject)), named.key())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        ClusterRequests.refusalIn(failure).kind() == Refusal.Kind.CONFLICT
                                ? untraceable(named.key())
                                : failure));
    }

    /** The answer in place of {@code NOT_FOUND}, if the trader may mean a live order by the subject's root. */
    static Refusal inDoubt(Subject subject, OrderKey root) {
        return subject.named() instanceof OrderRef.ByKey named && !named.key().equals(root)
                ? untraceable(named.key())
                : FirstSentOrders.mayMeanAnOrder(root);
    }

    /** This promises nothing of the name, since a replay could still trace its request to an order. */
    private static Refusal untraceable(OrderKey name) {
        return new Refusal(
                Refusal.Kind.NOT_ALLOWED,
                "ClOrdID " + name.clientOrderId()
                        + " is that of a request whose order was not found; give the order's OrderID(37)");
    }

    /** If the search has ruled its name out, this gives the order that a cancel with the other ClOrdID was for, if any. */
    CompletableFuture<Order> orCancelledBy(CompletableFuture<Order> search, OrderKey cancel) {
        return search.exceptionallyCompose(failure -> Answers.rulesOut(ClusterRequests.refusalIn(failure))
                ? orElse(cancelledBy(cancel), () -> search)
                : search);
    }

    private CompletableFuture<Order> cancelledBy(OrderKey cancel) {
        return front.order(trader, new OrderRef.ByKey(cancel.ofCancel(cancel.clientOrderId())));
    }

    /** As {@link Front#ruleOut}, for a request's own ClOrdID. */
    CompletableFuture<Order> ruleOut(OrderKey key, @Nullable Terms terms) {
        return epoch.callAfterAll(current -> front.ruleOut(current, key, terms, null));
    }

    /** Fails with {@code SUPERSEDED} if the order's shard has seen a later Logon. It asks about a name that nothing can have. */
    CompletableFuture<Order> unlessSuperseded(Order order) {
        return ruleOut(order.key().ofCancel(""), null)
                .exceptionallyCompose(failure -> ClusterRequests.passing(ClusterRequests.refusalIn(failure))
                        ? CompletableFuture.failedFuture(failure)
                        : CompletableFuture.completedFuture(order));
    }

    /** No OrderID is known before its order is saved, so nothing can come to have an unknown one. */
    private CompletableFuture<Order> findRoot(Subject subject) {
        if (!(subject.root() instanceof OrderRef.ByKey root)) {
            return front.order(trader, subject.root());
        }
        return subject.known() == Subject.Root.ORDER
                ? orElse(front.order(trader, root), () -> askLeader(root.key(), subject.known()))
                : askLeader(root.key(), subject.known());
    }

    private CompletableFuture<Order> askLeader(OrderKey key, Subject.Root known) {
        return epoch.callAfterAll(
                        current -> front.ruleOut(current, key, null, known == Subject.Root.UNKNOWN ? own : null))
                .exceptionallyCompose(failure -> {
                    Refusal refusal = ClusterRequests.refusalIn(failure);
                    if (refusal.kind() == Refusal.Kind.NEVER_ENTERED) {
                        refusal = known == Subject.Root.PERHAPS_A_CHANGE
                                ? FirstSentOrders.mayMeanAnOrder(key)
                                : new Refusal(Refusal.Kind.NOT_FOUND, "unknown order");
                    }
                    return CompletableFuture.failedFuture(refusal);
                });
    }

    private static <T> CompletableFuture<T> orElse(CompletableFuture<T> first, Supplier<CompletableFuture<T>> next) {
        return first.exceptionallyCompose(
                failure -> ClusterRequests.refusalIn(failure).kind() == Refusal.Kind.NOT_FOUND
                        ? next.get()
                        : CompletableFuture.failedFuture(failure));
    }
}
