package io.crossvenue.api.http;

import io.crossvenue.config.Keys;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.core.order.Trimmed;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.position.CustomerStakes;
import io.crossvenue.core.position.Grouping;
import io.crossvenue.core.position.RemovedSymbols;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.core.position.Stakes;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A cluster that answers as a test tells it to, and remembers what it was asked. */
final class ScriptedFront implements Front {
    static final Cursor OPENED_AT = new Cursor(List.of(-5L));
    static final String ALICE = "alice-key-for-tests";
    static final String BOB = "bob-key-for-tests";
    static final String OPERATOR = "operator-key-for-tests";

    final List<Terms> submitted = new CopyOnWriteArrayList<>();
    final BlockingQueue<StreamListener> streams = new LinkedBlockingQueue<>();
    final BlockingQueue<StreamListener> closedStreams = new LinkedBlockingQueue<>();
    volatile Supplier<CompletableFuture<Accepted>> onSubmit =
            () -> CompletableFuture.completedFuture(new Accepted(order(1, "first", 0), true));
    volatile Function<Cursor, CompletableFuture<Page>> onOpenPage = from -> page(null);
    final BlockingQueue<OrderRef> cancelled = new LinkedBlockingQueue<>();
    final BlockingQueue<IntactStarts> waivers = new LinkedBlockingQueue<>();
    final BlockingQueue<Timing> timings = new LinkedBlockingQueue<>();
    volatile long askedTradedSinceMicros;
    volatile Supplier<CompletableFuture<MergedBook>> onBook = () -> refuse(Refusal.Kind.UNAVAILABLE);
    volatile Cursor booked = Cursor.START;
    volatile LostFills lostFills;
    volatile Supplier<CompletableFuture<?>> onCheckHeard = () -> CompletableFuture.completedFuture(true);
    volatile Function<Cursor, CompletableFuture<Page>> onPage = from -> page(null);
    volatile boolean ready = true;
    volatile boolean reopening;
    volatile boolean awaitsReopen;
    volatile String positionsCheckedBy = "";
    volatile boolean listingsInUse;
    volatile boolean shardAway;
    volatile List<Integer> outOfReach = List.of();
    volatile long aheadMicros;
    volatile Desk desk = Desk.EMPTY.after(new Revision(
            1,
            0,
            "init",
            1,
            new DeskChange.Together(List.of(
                    new DeskChange.PutContracts(List.of(new Contract("C0", "Rain tomorrow", List.of()))),
                    new DeskChange.PutTraders(List.of(
                            trader("alice", false, ALICE),
                            trader("bob", false, BOB),
                            trader("operator", true, OPERATOR)))))));

    volatile Supplier<CompletableFuture<Desk>> onConfirm = () -> CompletableFuture.completedFuture(desk);
    volatile boolean knowsKeys = true;

    /** A change from elsewhere that gets in just before the next one. */
    volatile DeskChange savedFirst;

    private final List<Runnable> deskListeners = new ArrayList<>();
    private long tokens;

    private static Trader trader(String name, boolean operator, String key) {
        return new Trader(name, operator ? Role.OPERATOR : Role.TRADER, List.of(Keys.hash(key)), Limits.UNSET);
    }

    /** An open order of Alice's with one fill of one contract at each of the versions 1 to {@code fills}. */
    static Order order(long number, String clientOrderId, int fills) {
        String id = "K" + number;
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 5_300, TimeInForce.GTC, 0);
        Intent intent = new Intent(new Listing("alder", "C0", Outcome.YES), 5_000, 100_00, true, 0);
        return new Order(
                id,
                number,
                new OrderKey("alice", "C0", clientOrderId),
                terms,
                terms,
                List.of(),
                null,
                null,
                false,
                500,
                Status.WORKING,
                List.of(new Child(
                        id + "-1", intent, ChildState.WORKING, Sizes.of(fills), Sizes.of(fills), 1, 2, 0, 0, "")),
                IntStream.rangeClosed(1, fills)
                        .mapToObj(n -> new Fill(id + "-1", "e" + n, "alder", 5_000, 1_00, -10_000, n * 1_000_000L, n))
                        .toList(),
                Arrival.UNSEEN,
                List.of(),
                1,
                2,
                fills,
                List.of(),
                null,
                null,
                Timeline.NONE,
                List.of(),
                Trimmed.NONE,
                ChangeDate.NONE,
                0,
                false,
                null,
                false,
                null);
    }

    static CompletableFuture<Page> page(Long next, Order... orders) {
        return CompletableFuture.completedFuture(
                new Page(List.of(orders), next == null ? null : new Cursor(List.of(next))));
    }

    static <T> CompletableFuture<T> refuse(Refusal.Kind kind) {
        return CompletableFuture.failedFuture(new Refusal(kind, "as scripted"));
    }

    @Override
    public Desk desk() {
        return desk;
    }

    @Override
    public boolean knowsKeys() {
        return knowsKeys;
    }

    @Override
    public CompletableFuture<Desk> confirmDesk() {
        return onConfirm.get();
    }

    @Override
    public void onDeskChange(Runnable task) {
        deskListeners.add(task);
    }

    /** Stands for whatever happens while a shard's answer is on its way. */
    volatile Runnable afterRetirementCheck = () -> {};

    @Override
    public CompletableFuture<?> checkAdjustment(DeskVersion basis, Adjustment adjustment) {
        return checkListings(List.of());
    }

    @Override
    public CompletableFuture<?> checkVenueRetirement(String venue) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> checkRetirement(String contract) {
        afterRetirementCheck.run();
        return checkListings(List.of());
    }

    @Override
    public CompletableFuture<?> checkListings(List<Contract> contracts) {
        return listingsInUse ? refuse(Refusal.Kind.CONFLICT) : CompletableFuture.completedFuture(contracts);
    }

    @Override
    public CompletableFuture<Desk> change(String by, DeskChange change, Timing timing) {
        try {
            DeskChanges.check(change);
            for (DeskChange next : savedFirst == null ? List.of(change) : List.of(savedFirst, change)) {
                savedFirst = null;
                desk.requireNoRevokedKey(next);
                desk = next instanceof DeskChange.Picked pick
                        ? DeskCopies.pick(desk, pick.copy(), ++tokens, by, clockMicros())
                        : desk.after(Revision.following(desk.version(), ++tokens, by, clockMicros(), next));
            }
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        deskListeners.forEach(Runnable::run);
        return shardAway ? refuse(Refusal.Kind.OUTCOME_UNKNOWN) : CompletableFuture.completedFuture(desk);
    }

    @Override
    public CompletableFuture<Accepted> submit(OrderKey key, Terms terms, Timing timing) {
        submitted.add(terms);
        timings.add(timing);
        return onSubmit.get();
    }

    @Override
    public CompletableFuture<Accepted> cancel(Trader viewer, OrderRef order, String cancelId) {
        cancelled.add(order);
        return CompletableFuture.completedFuture(new Accepted(order(1, "first", 0), true));
    }

    @Override
    public CompletableFuture<Page> orders(String trader, boolean openOnly, Cursor from, int limit) {
        return onPage.apply(from);
    }

    @Override
    public CompletableFuture<Page> allOpenOrders(Cursor from, int limit) {
        return onOpenPage.apply(from);
    }

    @Override
    public CompletableFuture<Page> allFinishedOrders(long tradedSinceMicros, Cursor from, int limit) {
        askedTradedSinceMicros = tradedSinceMicros;
        return onPage.apply(from);
    }

    @Override
    public CompletableFuture<Page> finishedOrders(String owner, Cursor from, int limit, boolean whole) {
        return onPage.apply(from);
    }

    @Override
    public CompletableFuture<Cursor> booked() {
        return CompletableFuture.completedFuture(booked);
    }

    @Override
    public CompletableFuture<?> checkHeard(String owner, long beforeMicros) {
        return onCheckHeard.get();
    }

    @Override
    public CompletableFuture<?> checkLostFills(LostFills fills) {
        return fills.equals(lostFills) ? CompletableFuture.completedFuture(fills) : refuse(Refusal.Kind.CONFLICT);
    }

    @Override
    public CompletableFuture<?> closeSpan(long toMicros) {
        return onCheckHeard.get();
    }

    @Override
    public Subscription stream(String trader, Cursor from, StreamListener listener) {
        listener.opened(OPENED_AT);
        streams.add(listener);
        return () -> closedStreams.add(listener);
    }

    @Override
    public int shardOf(String contract) {
        return 0;
    }

    @Override
    public List<ReplicaView> replicas() {
        return List.of();
    }

    @Override
    public CompletableFuture<Order> ruleOut(SessionEpoch epoch, OrderKey key, Terms terms, FirstSentOrders own) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<OpenedSession> openSession(
            FixSession.Id id, long connection, boolean reset, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<SavedSessions> saveSessions(List<FixSession> sessions) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean ready() {
        return ready;
    }

    @Override
    public long clockMicros() {
        return System.currentTimeMillis() * 1_000 + aheadMicros;
    }

    @Override
    public boolean flooded() {
        return false;
    }

    @Override
    public boolean reopening() {
        return reopening;
    }

    @Override
    public void recallEpochs(FixSession.Id id) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Boolean> anotherRouterIsBetter() {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<Integer> shardsOutOfReach() {
        return outOfReach;
    }

    @Override
    public boolean lacksShard0() {
        return outOfReach.contains(0);
    }

    @Override
    public boolean anyLeaderInReach() {
        return ready;
    }

    @Override
    public CompletableFuture<CancelledById> cancelOrBar(OrderKey key) {
        return CompletableFuture.completedFuture(new CancelledById(null, 1));
    }

    @Override
    public CompletableFuture<?> cancelAll(OrderSelection orders, RequestName name, TokenRange behind, Timing timing) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void renewLeaseElsewhere(Lease lease, Timing timing) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> renewLease(Lease lease, Timing timing) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Accepted> amend(Trader viewer, OrderRef order, Amendment amendment, Timing timing) {
        timings.add(timing);
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<Order> order(Trader viewer, OrderRef order) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<PositionPage> positions(String trader, String contract, String after, int limit) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<PositionPage> sumPositions(Grouping by, String trader, String contract) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<Page> findOrders(String by, OrderFilter filter, Cursor from, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Notice.Tallied> tallyExecution(int shard, Call.TallyExecution slice) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<MergedBook> book(String contract, Outcome outcome, int depth) {
        return onBook.get();
    }

    @Override
    public CompletableFuture<Quote> quote(String trader, String contract, Terms terms) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<Order> settleByHand(
            String by, String childId, List<Execution> fills, String note, boolean route, Timing timing) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<?> positionsChecked(String by, Timing timing) {
        positionsCheckedBy = by;
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<?> reopen(String by, Timing timing) {
        awaitsReopen = false;
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public boolean awaitsReopen() {
        return awaitsReopen;
    }

    @Override
    public CompletableFuture<?> waive(String by, String venue, IntactStarts intact, Timing timing) {
        waivers.add(intact);
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Order> resume(String by, String orderId, Timing timing) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<ShardHealth> health(int shard) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<List<Stakes>> stakes(String trader, long sinceMicros) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<Accepted> closeFor(String operator, OrderKey key, Terms terms, Timing timing) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<List<RemovedSymbols.Row>> removedSymbols() {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<Map<String, VenueFunds.Balance>> balances() {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<CustomerStakes> customerStakes(
            int shard, String broker, String afterAccount, long sinceMicros) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<List<Settlements.Run>> settlementsAt(List<SettlementMark> places) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<Settlements.Run> settlements(
            int shard, String trader, String account, SettlementMark after, long throughNumber, long freedAtStart) {
        return refuse(Refusal.Kind.UNAVAILABLE);
    }

    @Override
    public CompletableFuture<?> checkRoles(List<String> traders) {
        return CompletableFuture.completedFuture(traders);
    }
}
