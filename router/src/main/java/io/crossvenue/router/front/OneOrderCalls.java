package io.crossvenue.router.front;

import static io.crossvenue.router.front.Futures.map;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.clock.MajorityClock;
import io.crossvenue.router.front.Front.Accepted;
import io.crossvenue.router.front.Front.CancelledById;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Enters, changes and reads one order, on whichever shard has it. */
final class OneOrderCalls {
    private final MajorityClock clock;
    private final ShardDispatch dispatch;
    private final ContractRouting routing;

    OneOrderCalls(MajorityClock clock, ShardDispatch dispatch, ContractRouting routing) {
        this.clock = clock;
        this.dispatch = dispatch;
        this.routing = routing;
    }

    CompletableFuture<Accepted> submit(OrderKey key, Terms terms, Timing timing) {
        // Only these are dated by their arrival at this router, and by nothing that their clients say.
        boolean datedHere = timing.date().source() > 0 && timing.epoch() == null;
        long waitedNs = datedHere ? Math.max(0, clock.micros() - timing.date().latestMicros()) * 1_000 : 0;
        KeyCheck by = dispatch.keyOf(key.trader());
        return routing.entering(
                by,
                key,
                terms,
                timing,
                shard -> dispatch.on(
                        shard,
                        by,
                        client -> client.change(key.trader(), new Call.Submit(key, terms), timing, waitedNs)));
    }

    CompletableFuture<Accepted> closeFor(String operator, OrderKey key, Terms terms, Timing timing) {
        KeyCheck by = dispatch.keyOf(operator);
        return routing.entering(
                by, key, terms, timing, shard -> dispatch.one(shard, by, new Call.Submit(key, terms), timing));
    }

    CompletableFuture<Order> ruleOut(
            SessionEpoch epoch, OrderKey key, @Nullable Terms terms, @Nullable FirstSentOrders own) {
        KeyCheck by = dispatch.keyOf(key.trader());
        return map(
                routing.entering(
                        by,
                        key,
                        null,
                        Timing.NONE,
                        shard -> dispatch.one(shard, by, new Call.RuleOut(key, terms, own), Timing.NONE.in(epoch))),
                Accepted::order);
    }

    CompletableFuture<Accepted> cancel(Trader viewer, OrderRef order, @Nullable String cancelId) {
        KeyCheck by = dispatch.keyOf(viewer.name());
        return about(
                by,
                order,
                shard -> dispatch.one(shard, by, new Call.Cancel(owner(viewer), order, cancelId), Timing.NONE));
    }

    CompletableFuture<CancelledById> cancelOrBar(OrderKey key) {
        KeyCheck by = dispatch.keyOf(key.trader());
        return routing.about(
                key.contract(),
                shard -> Futures.then(
                        dispatch.on(shard, by, client -> client.cancelOrBar(key)),
                        done -> done.order() != null
                                ? CompletableFuture.completedFuture(done)
                                : map(routing.neverHad(shard, by, key), none -> done)));
    }

    CompletableFuture<Accepted> amend(Trader viewer, OrderRef order, Amendment amendment, Timing timing) {
        KeyCheck by = dispatch.keyOf(viewer.name());
        return about(
                by, order, shard -> dispatch.one(shard, by, new Call.Amend(owner(viewer), order, amendment), timing));
    }

    CompletableFuture<Order> order(Trader viewer, OrderRef order) {
        KeyCheck by = dispatch.keyOf(viewer.name());
        IntFunction<CompletableFuture<Order>> read = shard -> dispatch.read(
                shard,
                by,
                new Call.Get(viewer.seesAll() ? "" : viewer.name(), order),
                ShardReads.CONFIRMED,
                one -> ((Notice.One) one).order());
        return about(by, order, read);
    }

    CompletableFuture<Order> settleByHand(
            String by, String childId, List<Execution> fills, String note, boolean route, Timing timing) {
        KeyCheck key = dispatch.keyOf(by);
        return map(
                byId(
                        OrderIds.parentOf(childId),
                        shard -> dispatch.one(shard, key, new Call.SettleByHand(childId, fills, note, route), timing)),
                Accepted::order);
    }

    CompletableFuture<Order> resume(String by, String orderId, Timing timing) {
        KeyCheck key = dispatch.keyOf(by);
        return map(byId(orderId, shard -> dispatch.one(shard, key, new Call.Resume(orderId), timing)), Accepted::order);
    }

    private <T> CompletableFuture<T> about(KeyCheck by, OrderRef order, IntFunction<CompletableFuture<T>> request) {
        return order instanceof OrderRef.ByKey byKey
                ? routing.finding(by, byKey.key(), request)
                : byId(((OrderRef.ById) order).orderId(), request);
    }

    /** A restore may have forgotten the order's shard. Shard 0 searches for those, so only it can call such an order unknown. */
    private <T> CompletableFuture<T> byId(String orderId, IntFunction<CompletableFuture<T>> request) {
        int shard = dispatch.shardOfOrder(orderId);
        if (shard < dispatch.placed()) {
            return request.apply(shard);
        }
        Call search = new Call.Get("", new OrderRef.ById(orderId));
        return Futures.orElse(
                request.apply(shard),
                refusal -> refusal.kind() != Refusal.Kind.NOT_FOUND || shard < dispatch.placed()
                        ? CompletableFuture.failedFuture(refusal)
                        : Futures.then(
                                dispatch.read(0, KeyCheck.NONE, search, ShardReads.CONFIRMED, List::of),
                                none -> CompletableFuture.failedFuture(refusal)));
    }

    private static String owner(Trader viewer) {
        return viewer.operator() ? "" : viewer.name();
    }
}
