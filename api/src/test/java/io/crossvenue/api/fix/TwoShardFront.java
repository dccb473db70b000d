package io.crossvenue.api.fix;

import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Two ledgers, of which the second has SNOW. It is the worst case: that one never hears of a Logon from the first. */
final class TwoShardFront extends FixOnlyFront {
    final List<LedgerFront> shards;

    private final LedgerFront first;

    TwoShardFront(LedgerFront first) {
        this.first = first;
        shards = List.of(first, new LedgerFront(first.loop, 1));
    }

    LedgerFront of(String contract) {
        return shards.get(shardOf(contract));
    }

    private LedgerFront of(OrderRef order) {
        return order instanceof OrderRef.ById byId
                ? shards.get(OrderIds.shardOfOrder("K", byId.orderId()))
                : of(((OrderRef.ByKey) order).key().contract());
    }

    @Override
    public int shardOf(String contract) {
        return contract.equals("SNOW") ? 1 : 0;
    }

    @Override
    public CompletableFuture<Accepted> submit(OrderKey key, Terms terms, Timing timing) {
        return of(key.contract()).submit(key, terms, timing);
    }

    @Override
    public CompletableFuture<Order> ruleOut(SessionEpoch epoch, OrderKey key, Terms terms, FirstSentOrders own) {
        return of(key.contract()).ruleOut(epoch, key, terms, own);
    }

    @Override
    public CompletableFuture<Accepted> cancel(Trader viewer, OrderRef ref, String cancelId) {
        return of(ref).cancel(viewer, ref, cancelId);
    }

    @Override
    public CompletableFuture<Accepted> amend(Trader viewer, OrderRef ref, Amendment amendment, Timing timing) {
        return of(ref).amend(viewer, ref, amendment, timing);
    }

    @Override
    public CompletableFuture<Order> order(Trader viewer, OrderRef ref) {
        return of(ref).order(viewer, ref);
    }

    @Override
    public CompletableFuture<?> cancelAll(OrderSelection orders, RequestName name, TokenRange behind, Timing timing) {
        return onBoth(shard -> shard.cancelAll(orders, name, behind, timing));
    }

    @Override
    public void renewLeaseElsewhere(Lease lease, Timing timing) {
        first.renewLeaseElsewhere(lease, timing);
    }

    @Override
    public CompletableFuture<?> renewLease(Lease lease, Timing timing) {
        return onBoth(shard -> shard.renewLease(lease, timing));
    }

    private CompletableFuture<?> onBoth(Function<LedgerFront, CompletableFuture<?>> call) {
        return CompletableFuture.allOf(shards.stream().map(call).toArray(CompletableFuture[]::new));
    }

    @Override
    public Subscription stream(String trader, Cursor from, StreamListener listener) {

        List<Long> positions = new ArrayList<>(List.of(0L, 0L));
        Set<Integer> live = new HashSet<>();
        List<Subscription> parts = new ArrayList<>();
        for (int shard : List.of(0, 1)) {
            UnaryOperator<Cursor> whole = own -> {
                positions.set(shard, own.positions().get(0));
                return new Cursor(List.copyOf(positions));
            };
            Cursor start = from.equals(Cursor.START)
                    ? from
                    : new Cursor(List.of(from.positions().get(shard)));
            parts.add(shards.get(shard).stream(trader, start, new StreamListener() {
                @Override
                public void opened(Cursor at) {
                    positions.set(shard, at.positions().get(0));
                }

                @Override
                public void changed(Order order, Cursor after) {
                    listener.changed(order, whole.apply(after));
                }

                @Override
                public void live(Cursor at) {
                    Cursor both = whole.apply(at);
                    if (live.add(shard) && live.size() == shards.size()) {
                        listener.live(both);
                    }
                }
            }));
        }
        listener.opened(new Cursor(List.copyOf(positions)));
        return () -> parts.forEach(Subscription::close);
    }

    @Override
    public CompletableFuture<Page> orders(String trader, boolean openOnly, Cursor from, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<OpenedSession> openSession(
            FixSession.Id id, long connection, boolean reset, Timing timing) {
        return first.openSession(id, connection, reset, timing);
    }

    @Override
    public CompletableFuture<SavedSessions> saveSessions(List<FixSession> sessions) {
        return first.saveSessions(sessions);
    }

    @Override
    public void recallEpochs(FixSession.Id id) {}

    @Override
    public void onDeskChange(Runnable task) {
        first.onDeskChange(task);
    }

    @Override
    public Desk desk() {
        return first.desk();
    }

    @Override
    public CompletableFuture<Desk> confirmDesk() {
        return first.confirmDesk();
    }

    @Override
    public boolean ready() {
        return first.ready();
    }

    @Override
    public long clockMicros() {
        return first.clockMicros();
    }

    @Override
    public long latestClockMicros() {
        return first.latestClockMicros();
    }

    @Override
    public boolean flooded() {
        return first.flooded();
    }

    @Override
    public boolean reopening() {
        return first.reopening();
    }

    @Override
    public List<Integer> shardsOutOfReach() {
        return first.shardsOutOfReach();
    }

    @Override
    public CompletableFuture<Boolean> anotherRouterIsBetter() {
        return first.anotherRouterIsBetter();
    }

    @Override
    public boolean lacksShard0() {
        return first.lacksShard0();
    }

    @Override
    public boolean anyLeaderInReach() {
        return first.anyLeaderInReach();
    }
}
