package io.crossvenue.api.fix;

import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.session.RefusedNames;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Looks up a trader's orders by the names that FIX has for them. It needs no open session. */
record OrderFinder(Front front, Trader trader, RefusedNameSaver refusedNames) {
    /** It never fails. */
    CompletableFuture<Subject> trace(OrderRef ref) {
        return front.order(trader, ref)
                .thenApply(order -> new Subject(ref, new OrderRef.ByKey(order.key()), true))
                .exceptionally(failure -> new Subject(ref, ref, !isPassing(failure)));
    }

    private static boolean isPassing(Throwable failure) {
        return ClusterRequests.passing(ClusterRequests.refusalIn(failure));
    }

    /**
     * The order that a request means. A trader takes "unknown order" as final, so this fails with {@code NOT_FOUND} only
     * once nothing that was sent before the request, and is still held up somewhere, can take any of its names.
     */
    CompletableFuture<Order> findOrKeepOut(Subject subject, Origin origin) {
        boolean indirect = !subject.root().equals(subject.named());
        List<Supplier<CompletableFuture<Order>>> steps = new ArrayList<>();
        steps.add(() -> front.order(trader, subject.named()));
        if (indirect) {
            steps.add(() -> keepOutIfCancelled(subject.named(), origin));
            steps.add(() -> front.order(trader, subject.root()));
        }
        if (!subject.sentHere() && subject.root() instanceof OrderRef.ByKey root) {
            steps.add(() -> cancelledBy(root.key(), origin));
            steps.add(() -> failIfRefused(root.key(), origin));
        }
        steps.add(() -> keepOut(subject.root(), origin));
        if (indirect) {
            steps.add(() -> keepOut(subject.named(), origin));
        }
        return firstOf(steps);
    }

    /**
     * The order that a cancel with this ClOrdID ended. The name may since have gone to a refused change, or to a held-up order.
     * A status request keeps none out: engines poll by this name, and would use up the tombstones that their replays need.
     */
    private CompletableFuture<Order> cancelledBy(OrderKey key, Origin origin) {
        return endedBy(key, key.clientOrderId())
                .thenCompose(old -> orElse(
                        origin.type().equals("H") ? notFound() : tryToKeepOut(new OrderRef.ByKey(key), origin),
                        () -> unlessRefusedForAnother(key, old)));
    }

    private CompletableFuture<Order> endedBy(OrderKey key, String cancelId) {
        return front.order(trader, new OrderRef.ByKey(key.ofCancel(cancelId)));
    }

    private CompletableFuture<Order> unlessRefusedForAnother(OrderKey key, Order old) {
        return refusedNames
                .find(key)
                .thenCompose(name -> front.order(trader, name.order())
                        .thenApply(other -> other.id().equals(old.id()) ? null : name))
                .handle((name, failure) -> {
                    if (name != null) {
                        throw ambiguous(name);
                    }
                    return old;
                });
    }

    /**
     * The trader may mean the refused request's order, or a new one that was given the same ClOrdID and is held up. No router
     * can tell which, so the first is neither changed nor called unknown.
     */
    private static Refusal ambiguous(RefusedNames.Name name) {
        return new Refusal(
                Refusal.Kind.CONFLICT,
                "no order has ClOrdID " + name.key().clientOrderId() + ". It was that of a refused change of "
                        + describe(name.order())
                        + ", which is unchanged; give the order's OrderID(37) or a ClOrdID that was accepted");
    }

    private CompletableFuture<Order> failIfRefused(OrderKey key, Origin origin) {
        return refusedNames
                .find(key)
                .<Order>thenApply(name -> {
                    throw ambiguous(name);
                })
                .exceptionallyCompose(failure -> isNotFound(failure)
                        ? notFound()
                        : firstOf(List.of(
                                () -> cancelledByAnEarlierCopy(key, origin),
                                () -> keepOutIfCancelled(new OrderRef.ByKey(key), origin),
                                () -> CompletableFuture.failedFuture(failure))));
    }

    /** A resent cancel, or one that a status request names, may have taken effect while the refused name still served. */
    private CompletableFuture<Order> cancelledByAnEarlierCopy(OrderKey key, Origin origin) {
        boolean namesACancel = origin.type().equals("H") || (origin.type().equals("F") && origin.resent());
        return namesACancel ? endedBy(key, origin.id()) : notFound();
    }

    private static String describe(OrderRef order) {
        return order instanceof OrderRef.ByKey byKey
                ? "ClOrdID " + byKey.key().clientOrderId()
                : "order " + ((OrderRef.ById) order).orderId();
    }

    /** A new order that was given another request's name must not outlive a cancel, which goes on even if this fails. */
    private CompletableFuture<Order> keepOutIfCancelled(OrderRef ref, Origin origin) {
        return origin.type().equals("F") ? tryToKeepOut(ref, origin) : notFound();
    }

    private CompletableFuture<Order> tryToKeepOut(OrderRef ref, Origin origin) {
        return keepOut(ref, origin).exceptionallyCompose(failure -> notFound());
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
