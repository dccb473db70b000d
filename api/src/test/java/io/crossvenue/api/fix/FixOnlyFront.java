package io.crossvenue.api.fix;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.position.CustomerStakes;
import io.crossvenue.core.position.Grouping;
import io.crossvenue.core.position.RemovedSymbols;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.core.position.Stakes;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A front that fails every call that no FIX session makes. */
abstract class FixOnlyFront implements Front {
    @Override
    public CompletableFuture<Page> allOpenOrders(Cursor from, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Page> allFinishedOrders(long tradedSinceMicros, Cursor from, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Page> finishedOrders(String owner, Cursor from, int limit, boolean whole) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Cursor> booked() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> checkHeard(String owner, long beforeMicros) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> checkLostFills(LostFills fills) {
        return checkListings(List.of());
    }

    @Override
    public CompletableFuture<?> closeSpan(long toMicros) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<PositionPage> positions(String trader, String contract, String after, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<PositionPage> sumPositions(Grouping by, String trader, String contract) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<Stakes>> stakes(String trader, long sinceMicros) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Accepted> closeFor(String operator, OrderKey key, Terms terms, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Page> findOrders(String by, OrderFilter filter, Cursor from, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<RemovedSymbols.Row>> removedSymbols() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Map<String, VenueFunds.Balance>> balances() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Notice.Tallied> tallyExecution(int shard, Call.TallyExecution slice) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<MergedBook> book(String contract, Outcome outcome, int depth) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Quote> quote(String trader, String contract, Terms terms) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> checkVenueRetirement(String venue) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> checkRetirement(String contract) {
        return checkListings(List.of());
    }

    @Override
    public CompletableFuture<?> checkAdjustment(DeskVersion basis, Adjustment adjustment) {
        return checkListings(List.of());
    }

    @Override
    public CompletableFuture<?> checkListings(List<Contract> contracts) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }

    @Override
    public CompletableFuture<Desk> change(String by, DeskChange change, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Order> settleByHand(
            String by, String childId, List<Execution> fills, String note, boolean route, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> positionsChecked(String by, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> reopen(String by, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitsReopen() {
        return false;
    }

    @Override
    public CompletableFuture<?> waive(String by, String venue, IntactStarts intact, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Order> resume(String by, String orderId, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ShardHealth> health(int shard) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<ReplicaView> replicas() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<CancelledById> cancelOrBar(OrderKey key) {
        throw new AssertionError("only tests of a cluster cancel by id");
    }

    @Override
    public CompletableFuture<CustomerStakes> customerStakes(
            int shard, String broker, String afterAccount, long sinceMicros) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<Settlements.Run>> settlementsAt(List<SettlementMark> places) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Settlements.Run> settlements(
            int shard, String trader, String account, SettlementMark after, long throughNumber, long freedAtStart) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> checkRoles(List<String> traders) {
        throw new UnsupportedOperationException();
    }
}
