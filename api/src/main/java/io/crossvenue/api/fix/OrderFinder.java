package io.crossvenue.api.fix;

import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Front;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Looks up a trader's orders by the names that FIX has for them. It needs no open session. */
record OrderFinder(Front front, Trader trader, String senderCompId) {
    /** It never fails. */
    CompletableFuture<Subject> trace(OrderRef ref) {
        return orElse(find(ref).thenApply(order -> found(ref, order, false)), () -> traceRefusedName(ref))
                .exceptionally(failure -> new Subject(ref, ref, !isPassing(failure)));
    }

    /** Without shard 0 it still counts as traced, so that it holds up no other order. Dates keep replacements in order. */
    private CompletableFuture<Subject> traceRefusedName(OrderRef ref) {
        Subject unsettled = new Subject(ref, ref, true, true);
        Deque<OrderRef> names = new ArrayDeque<>(List.of(ref));
        return behindRefusedName(ref, names, name -> notFound()).handle((order, failure) -> {
            if (failure == null) {
                // A cancel must come the same way again, to keep out held orders with the names in between.
                return names.size() > 2 ? unsettled : found(ref, order, true);
            }
            return names.size() == 1 && isNotFound(failure) ? new Subject(ref, ref, true) : unsettled;
        });
    }

    private static Subject found(OrderRef ref, Order order, boolean refusedElsewhere) {
        return new Subject(ref, new OrderRef.ByKey(order.key()), true, refusedElsewhere);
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

    /**
     * The order that a refused request was for. That request may have named another refused one, but an order that has a
     * name always comes first.
     *
     * @param names gains each name on the way, at its front
     * @param lastTry is asked about each name that no order has, before it is taken for a refused one
     */
    private CompletableFuture<Order> behindRefusedName(
            OrderRef ref, Deque<OrderRef> names, Function<OrderRef, CompletableFuture<Order>> lastTry) {
        if (!(ref instanceof OrderRef.ByKey byKey)) {
            return notFound();
        }
        return front.refusedName(byKey.key())
                .thenCompose(name -> name.serves(senderCompId)
                        ? follow(name.order(), names, lastTry)
                        : follow(name.order(), new ArrayDeque<>(names), other -> notFound())
                                .thenApply(old -> {
                                    throw new Refusal(
                                            Refusal.Kind.CONFLICT,
                                            "no order has this ClOrdID. " + name.readBy()
                                                    + " used it for a refused change of order " + old.id()
                                                    + ", which is unchanged; if you mean that one, give its OrderID(37)");
                                }));
    }

    private CompletableFuture<Order> follow(
            OrderRef ref, Deque<OrderRef> names, Function<OrderRef, CompletableFuture<Order>> lastTry) {
        if (names.contains(ref)) {
            return notFound();
        }
        names.addFirst(ref);
        return firstOf(
                List.of(() -> find(ref), () -> lastTry.apply(ref), () -> behindRefusedName(ref, names, lastTry)));
    }

    /**
     * The order that a request means. A trader takes "unknown order" as final, so this fails with {@code NOT_FOUND} only
     * once nothing that was sent before the request, and is still held up somewhere, can take any of its names.
     */
    CompletableFuture<Order> findOrKeepOut(Subject subject, Origin origin) {
        // What the name may mean, farthest first.
        Deque<OrderRef> names = new ArrayDeque<>(List.of(subject.root(), subject.named()));
        boolean indirect = !subject.root().equals(subject.named());
        boolean askShard0 = subject.refusedElsewhere() || !subject.traced();
        // A new order that was given a refused name must not outlive a cancel, which goes on even if that fails.
        Function<OrderRef, CompletableFuture<Order>> lastTry =
                name -> origin.type().equals("F")
                        ? keepOut(name, origin).exceptionallyCompose(failure -> notFound())
                        : notFound();
        List<Supplier<CompletableFuture<Order>>> steps = new ArrayList<>();
        steps.add(() -> find(subject.named()));
        if (indirect) {
            steps.add(() -> lastTry.apply(subject.named()));
            steps.add(() -> find(subject.root()));
        }
        if (askShard0) {
            steps.add(() -> lastTry.apply(subject.root()));
            steps.add(() -> behindRefusedName(subject.root(), names, lastTry));
        }
        steps.add(() -> firstOf(names.stream()
                .distinct()
                .<Supplier<CompletableFuture<Order>>>map(name -> () -> keepOut(name, origin))
                .toList()));
        return firstOf(steps);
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
