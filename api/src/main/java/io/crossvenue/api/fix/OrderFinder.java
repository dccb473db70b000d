package io.crossvenue.api.fix;

import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Front;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Looks up a trader's orders by the names that FIX has for them. It needs no open session. */
record OrderFinder(Front front, Trader trader) {
    /** It never fails. */
    CompletableFuture<Subject> trace(OrderRef ref) {
        return orElse(
                        find(ref).thenApply(order -> new Subject(ref, new OrderRef.ByKey(order.key()), true)),
                        () -> traceRefusedName(ref))
                .exceptionally(failure -> new Subject(ref, ref, !isPassing(failure)));
    }

    /** Without shard 0 it still counts as traced, so that it holds up no other order. Dates keep replacements in order. */
    private CompletableFuture<Subject> traceRefusedName(OrderRef ref) {
        return findByRefusedName(ref)
                .handle((order, failure) -> failure == null
                        ? new Subject(ref, new OrderRef.ByKey(order.key()), true, true)
                        : new Subject(ref, ref, true, isPassing(failure)));
    }

    private static boolean isPassing(Throwable failure) {
        return ClusterRequests.passing(ClusterRequests.refusalIn(failure));
    }

    /** The order that has this name, or else the one that a cancel with this ClOrdID was for. */
    private CompletableFuture<Order> find(OrderRef ref) {
        CompletableFuture<Order> named = front.order(trader, ref);
        return ref instanceof OrderRef.ByKey byKey
                ? orElse(
                        named,
                        () -> front.order(
                                trader,
                                new OrderRef.ByKey(
                                        byKey.key().ofCancel(byKey.key().clientOrderId()))))
                : named;
    }

    private CompletableFuture<Order> findByRefusedName(OrderRef ref) {
        return ref instanceof OrderRef.ByKey byKey
                ? front.orderOfRefusedName(byKey.key()).thenCompose(this::find)
                : CompletableFuture.failedFuture(unknown());
    }

    /**
     * The order that a request means. A trader takes "unknown order" as final, so this fails with {@code NOT_FOUND} only
     * once nothing that was sent before the request, and is still held up somewhere, can take that name.
     */
    CompletableFuture<Order> findOrKeepOut(Subject subject, Origin origin) {
        CompletableFuture<Order> found = find(subject.named());
        if (subject.refusedElsewhere()) {
            found = orElse(orElse(found, () -> keepOut(subject.named(), origin)), () -> find(subject.root()));
            return orElse(found, () -> findByRefusedName(subject.root()));
        }
        if (!subject.root().equals(subject.named())) {
            if (origin.type().equals("F")) {
                // Another session may have given the refused name to a new order, which must not outlive this cancel.
                found = orElse(found, () -> keepOut(subject.named(), origin));
            }
            found = orElse(orElse(found, () -> find(subject.root())), () -> keepOut(subject.root(), origin));
        }
        found = orElse(found, () -> keepOut(subject.named(), origin));
        return subject.traced() ? found : orElse(found, () -> findByRefusedName(subject.root()));
    }

    /** No OrderID is known before its order is saved, so nothing can come to have an unknown one. */
    private CompletableFuture<Order> keepOut(OrderRef ref, Origin origin) {
        return ref instanceof OrderRef.ByKey byKey
                ? keepOut(byKey.key(), origin)
                : CompletableFuture.failedFuture(unknown());
    }

    /** The order that has this name. Otherwise {@code NOT_FOUND}, once no message up to this one can give it to an order. */
    CompletableFuture<Order> keepOut(OrderKey key, Origin origin) {
        return front.setTombstone(key, null, origin.copiesStaleAtMicros())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        ClusterRequests.refusalIn(failure).kind() == Refusal.Kind.NEVER_ENTERED ? unknown() : failure));
    }

    private static Refusal unknown() {
        return new Refusal(Refusal.Kind.NOT_FOUND, "unknown order");
    }

    private static <T> CompletableFuture<T> orElse(CompletableFuture<T> first, Supplier<CompletableFuture<T>> next) {
        return first.exceptionallyCompose(
                failure -> ClusterRequests.refusalIn(failure).kind() == Refusal.Kind.NOT_FOUND
                        ? next.get()
                        : CompletableFuture.failedFuture(failure));
    }
}
