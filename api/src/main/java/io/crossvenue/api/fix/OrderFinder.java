package io.crossvenue.api.fix;

import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Looks up a trader's orders by the names that FIX has for them. It needs no open session. */
record OrderFinder(Front front, Trader trader, RefusedNameSaver refusedNames) {
    /** It never fails. */
    CompletableFuture<Subject> trace(OrderRef ref) {
        return find(ref)
                .thenApply(order -> new Subject(ref, new OrderRef.ByKey(order.key()), true))
                .exceptionally(failure -> new Subject(ref, ref, !isPassing(failure)));
    }

    private static boolean isPassing(Throwable failure) {
        return ClusterRequests.passing(ClusterRequests.refusalIn(failure));
    }

    /** The order that has this name, or else the one that a cancel with this ClOrdID was for. */
    private CompletableFuture<Order> find(OrderRef ref) {
        return orElse(front.order(trader, ref), () -> cancelledBy(ref));
    }

    /** The same for a request. A new order may take a cancel's ClOrdID, and may be held up. */
    private CompletableFuture<Order> find(OrderRef ref, Origin origin) {
        return orElse(
                front.order(trader, ref),
                () -> cancelledBy(ref)
                        .thenCompose(old ->
                                orElse(keepOutIfCancelled(ref, origin), () -> CompletableFuture.completedFuture(old))));
    }

    private CompletableFuture<Order> cancelledBy(OrderRef ref) {
        return ref instanceof OrderRef.ByKey byKey
                ? front.order(
                        trader,
                        new OrderRef.ByKey(byKey.key().ofCancel(byKey.key().clientOrderId())))
                : notFound();
    }

    /**
     * The order that a request means. A trader takes "unknown order" as final, so this fails with {@code NOT_FOUND} only
     * once nothing that was sent before the request, and is still held up somewhere, can take any of its names.
     */
    CompletableFuture<Order> findOrKeepOut(Subject subject, Origin origin) {
        boolean indirect = !subject.root().equals(subject.named());
        List<Supplier<CompletableFuture<Order>>> steps = new ArrayList<>();
        steps.add(() -> find(subject.named(), origin));
        if (indirect) {
            steps.add(() -> keepOutIfCancelled(subject.named(), origin));
            steps.add(() -> find(subject.root(), origin));
        }
        if (!subject.sentHere() && subject.root() instanceof OrderRef.ByKey root) {
            steps.add(() -> failIfRefused(root.key(), origin));
        }
        steps.add(() -> keepOut(subject.root(), origin));
        if (indirect) {
            steps.add(() -> keepOut(subject.named(), origin));
        }
        return firstOf(steps);
    }

    /**
     * The trader may mean the refused request's order, or a new one that was given the same ClOrdID and is held up. No router
     * can tell which, so the first is neither changed nor called unknown.
     */
    private CompletableFuture<Order> failIfRefused(OrderKey key, Origin origin) {
        return refusedNames
                .find(key)
                .<Order>thenApply(name -> {
                    throw new Refusal(
                            Refusal.Kind.CONFLICT,
                            "no order has ClOrdID " + key.clientOrderId() + ". It was that of a refused change of "
                                    + describe(name.order())
                                    + ", which is unchanged; give the order's OrderID(37) or a ClOrdID that was accepted");
                })
                .exceptionallyCompose(failure -> isNotFound(failure)
                        ? notFound()
                        : firstOf(List.of(
                                () -> cancelledByAnEarlierCopy(key, origin),
                                () -> keepOutIfCancelled(new OrderRef.ByKey(key), origin),
                                () -> CompletableFuture.failedFuture(failure))));
    }

    /** That copy may have come while the refused name still served. */
    private CompletableFuture<Order> cancelledByAnEarlierCopy(OrderKey key, Origin origin) {
        return origin.type().equals("F") && origin.resent()
                ? front.order(trader, new OrderRef.ByKey(key.ofCancel(origin.id())))
                : notFound();
    }

    private static String describe(OrderRef order) {
        return order instanceof OrderRef.ByKey byKey
                ? "ClOrdID " + byKey.key().clientOrderId()
                : "order " + ((OrderRef.ById) order).orderId();
    }

    /** A new order that was given another request's name must not outlive a cancel, which goes on even if this fails. */
    private CompletableFuture<Order> keepOutIfCancelled(OrderRef ref, Origin origin) {
        return origin.type().equals("F")
                ? keepOut(ref, origin).exceptionallyCompose(failure -> notFound())
                : notFound();
    }

    /** No OrderID is known before its order is saved, so nothing can come to have an unknown one. */
    private CompletableFuture<Order> keepOut(OrderRef ref, Origin origin) {
        return ref instanceof OrderRef.ByKey byKey ? keepOut(byKey.key(), origin) : notFound();
    }

    /** The order that has this name. Otherwise {@code NOT_FOUND}, once no message up to this one can give it to an order. */
    CompletableFuture<Order> keepOut(OrderKey key, Origin origin) {
        return front.setTombstone(key, null, origin.copiesStaleAtMicros())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        ClusterRequests.refusalIn(failure).kind() == Refusal.Kind.NEVER_ENTERED ? unknown() : failure));
    }

    /** Takes each step once those before it have found nothing. */
    private static CompletableFuture<Order> firstOf(List<Supplier<CompletableFuture<Order>>> steps) {
        CompletableFuture<Order> found = notFound();
        for (Supplier<CompletableFuture<Order>> step : steps) {
            found = orElse(found, step);
        }
        return found;
    }

    private static boolean isNotFound(Throwable failure) {
        return ClusterRequests.refusalIn(failure).kind() == Refusal.Kind.NOT_FOUND;
    }

    private static CompletableFuture<Order> notFound() {
        return CompletableFuture.failedFuture(unknown());
    }

    private static Refusal unknown() {
        return new Refusal(Refusal.Kind.NOT_FOUND, "unknown order");
    }

    private static <T> CompletableFuture<T> orElse(CompletableFuture<T> first, Supplier<CompletableFuture<T>> next) {
        return first.exceptionallyCompose(
                failure -> isNotFound(failure) ? next.get() : CompletableFuture.failedFuture(failure));
    }
}
