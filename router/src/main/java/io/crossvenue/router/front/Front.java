package io.crossvenue.router.front;

import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.position.CustomerPosition;
import io.crossvenue.core.position.CustomerStakes;
import io.crossvenue.core.position.Grouping;
import io.crossvenue.core.position.RemovedSymbols;
import io.crossvenue.core.position.RetiredTotal;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.core.position.Stakes;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.call.VenueContact;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster, as one API thread sees it. It finds each shard's leader, waits out a failover, and repeats what is
 * safe to repeat. Use it only on its loop, where its futures also complete. A future fails only with a {@link Refusal},
 * within five seconds (twice that for a change to a large order), and every order in an answer is committed, and no older than any that was told before the call. See
 * {@link PendingAnswer#abandon} for a caller who has gone.
 *
 * <p>A change carries a {@link Timing}. One that a later change has overtaken fails with {@code OVERTAKEN}. One that is too
 * old, or that may have been overtaken, fails with {@code UNAVAILABLE}.
 *
 * <p>A {@code viewer} sees only their own orders, unless they are an operator or an auditor. The caller checks keys and roles.
 */
public interface Front {
    /** The newest desk heard of, under the stops that shards have taken by themselves. It is {@link Desk#EMPTY} until a leader has answered. */
    Desk desk();

    /**
     * The desk, once it has every change that was answered before this call, on any router. It takes a round trip to a
     * leader, so use it for requests in which no leader checks the caller's key.
     */
    CompletableFuture<Desk> confirmDesk();

    /**
     * False from a start until the desk has been compared with a leader's that cannot have been restored from a backup, or
     * else with every shard's. Meanwhile, calls in a trader's name fail.
     */
    default boolean knowsKeys() {
        return true;
    }

    /** Runs the task after each change of {@link #desk}, so that sessions with revoked keys can be ended. */
    void onDeskChange(Runnable task);

    /** Microseconds since the epoch, by a majority of the routers' clocks, so one wrong clock decides nothing. */
    long clockMicros();

    /** The latest that it may be. It is past {@link #clockMicros} only while the clocks disagree and no agreed time is known. */
    default long latestClockMicros() {
        return clockMicros();
    }

    /** By this front's {@link #desk}. */
    default Shards shards() {
        return new Shards(1, desk());
    }

    int shardOf(String contract);

    /** It holds even once the contract's name has been freed. */
    default int shardOf(Order order) {
        return shardOf(order.key().contract());
    }

    /** The timing of a change that its caller has just thought of. Those of one front follow each other. */
    default Timing now() {
        return Timing.NONE;
    }

    default CompletableFuture<Accepted> submit(OrderKey key, Terms terms) {
        return submit(key, terms, now());
    }

    CompletableFuture<Accepted> submit(OrderKey key, Terms terms, Timing timing);

    /**
     * Gives the order that has this ClOrdID, as its own, a replacement's or a cancel's. If there is none, it fails with
     * {@code NEVER_ENTERED} once no call from an earlier epoch of the session can make an order or an amendment on that shard,
     * and no earlier request from the trader's other senders can take the ClOrdID.
     *
     * @param terms of the order that is being rejected; null for any other request
     * @param own if given, it fails with {@code CONFLICT} instead while the trader may mean an open order by the ClOrdID
     */
    CompletableFuture<Order> ruleOut(
            SessionEpoch epoch, OrderKey key, @Nullable Terms terms, @Nullable FirstSentOrders own);

    default CompletableFuture<Accepted> cancel(Trader viewer, OrderRef order) {
        return cancel(viewer, order, null);
    }

    /** The order keeps the first {@code cancelId} that it is given while it is open; see {@link OrderKey#ofCancel}. */
    CompletableFuture<Accepted> cancel(Trader viewer, OrderRef order, @Nullable String cancelId);

    /** Cancels the order that has this key, or else keeps any order from entering under it for ten minutes. */
    CompletableFuture<CancelledById> cancelOrBar(OrderKey key);

    /**
     * Completes once each shard that may have such orders has saved the cancel, and fails with {@link PartlySaved} if only
     * some have. A repeat must have the same timing or name, and then cancels nothing more. It fails with
     * {@code HELD_UP} if the dates are so close or so vague that it has spared an order which may have come first.
     *
     * @param behind the orders that follow it on its FIX connection
     */
    CompletableFuture<?> cancelAll(OrderSelection orders, RequestName name, TokenRange behind, Timing timing);

    default CompletableFuture<?> cancelAll(OrderSelection orders, Timing timing) {
        return cancelAll(orders, RequestName.NONE, TokenRange.NONE, timing);
    }

    /**
     * Begins or renews the lease on every shard, and fails as {@link #cancelAll} does. It waits for a quarter of the lease's
     * length at most, so that a shard which is down does not keep the caller from renewing on the others.
     */
    CompletableFuture<?> renewLease(Lease lease, Timing timing);

    /** Has the other routers try that renewal too, since they may reach a leader that this one does not. */
    void renewLeaseElsewhere(Lease lease, Timing timing);

    default CompletableFuture<Accepted> amend(Trader viewer, OrderRef order, Amendment amendment) {
        return amend(viewer, order, amendment, now());
    }

    /** The order shows {@link Order#amending} until no open child could break the new terms. */
    CompletableFuture<Accepted> amend(Trader viewer, OrderRef order, Amendment amendment, Timing timing);

    CompletableFuture<Order> order(Trader viewer, OrderRef order);

    /** A trader's orders, newest first. The limit is 1 to 1,000. */
    CompletableFuture<Page> orders(String trader, boolean openOnly, Cursor from, int limit);

    /** The matching orders, newest first. A page may be short or empty although more follow. */
    CompletableFuture<Page> findOrders(String by, OrderFilter filter, Cursor from, int limit);

    CompletableFuture<Notice.Tallied> tallyExecution(int shard, Call.TallyExecution slice);

    /** Everyone's open orders, newest first. */
    CompletableFuture<Page> allOpenOrders(Cursor from, int limit);

    /**
     * Everyone's finished orders: up to {@code limit} from each shard, in the order in which they finished there.
     *
     * @param tradedSinceMicros unless it is 0, orders with no fill or correction since then may be left out
     */
    CompletableFuture<Page> allFinishedOrders(long tradedSinceMicros, Cursor from, int limit);

    /**
     * The same of one trader, or of everyone if the owner is empty.
     *
     * @param whole it fails if some that finished after the cursor are no longer kept
     */
    CompletableFuture<Page> finishedOrders(String owner, Cursor from, int limit, boolean whole);

    /** How far each shard has committed. Every read that begins afterwards sees all changes through there. */
    CompletableFuture<Cursor> booked();

    /** Fails if a fill of this trader's, or anyone's if the owner is empty, may yet come with a venue's time before this one. */
    CompletableFuture<?> checkHeard(String owner, long beforeMicros);

    /** Fails with {@code CONFLICT} unless the cluster has lost this child, and its venue has listed it with just these fills. */
    CompletableFuture<?> checkLostFills(LostFills fills);

    /**
     * Every read that begins afterwards sees all that will ever be booked with a date before this time. It fails if the time is about to
     * come, and promises nothing for one that is over a minute ahead.
     */
    CompletableFuture<?> closeSpan(long toMicros);

    /**
     * Follows a trader's orders through any failover. From {@link Cursor#START} it begins with the open orders and those
     * that have finished and are still in memory; from another cursor, with every order that has changed since. An order may
     * skip states, never goes back, and may trail an answer. Throws a {@link Refusal} for a cursor that does not fit this cluster.
     */
    Subscription stream(String trader, Cursor from, StreamListener listener);

    /**
     * Hands a trader's FIX session to a new connection, and gives it as the last one left it. It fails if the trader's keys
     * have changed since {@link #desk}. Each shard in reach has by then shut the earlier connections' orders out.
     */
    CompletableFuture<OpenedSession> openSession(FixSession.Id id, long connection, boolean reset, Timing timing);

    CompletableFuture<SavedSessions> saveSessions(List<FixSession> sessions);

    /**
     * Tells shard 0 of the last Logons that the other shards have seen of a session which they have refused. If a restore has
     * made it forget one, the next Logon would otherwise be refused too.
     */
    void recallEpochs(FixSession.Id id);

    /**
     * A holder's positions, and as many of its customers': up to {@code limit} from each shard, in no order.
     *
     * @param contract empty for those whose names follow {@code after}
     */
    CompletableFuture<PositionPage> positions(String holder, String contract, String after, int limit);

    /** Each shard's sums of its positions, which {@link Grouping#join} joins. An empty name stands for all. */
    CompletableFuture<PositionPage> sumPositions(Grouping by, String holder, String contract);

    /** All of a holder's stakes, for a statement that begins at this time. It fails if a stake that changed since then has been forgotten. */
    CompletableFuture<List<Stakes>> stakes(String holder, long sinceMicros);

    /** The same for a page of a broker's customers on one shard. */
    CompletableFuture<CustomerStakes> customerStakes(int shard, String broker, String afterAccount, long sinceMicros);

    /**
     * For each shard, a run with no rows that ends at its place, or before its oldest row if no shard is given one. It fails unless
     * every shard can go on from there.
     */
    CompletableFuture<List<Settlements.Run>> settlementsAt(List<SettlementMark> places);

    /**
     * Some of the shard's settlements after the place, through that number at most. An empty name stands for any.
     *
     * @param freedAtStart see {@link Settlements.Part}
     */
    CompletableFuture<Settlements.Run> settlements(
            int shard, String trader, String account, SettlementMark after, long throughNumber, long freedAtStart);

    /**
     * Fails with {@code CONFLICT} if one of these, who are to become brokers or cease to be, has an open order or a position.
     * Otherwise they get none before the change is saved.
     */
    CompletableFuture<?> checkRoles(List<String> traders);

    /** Enters an operator's reduce-only order in a trader's name. It passes that trader's kill switch. */
    CompletableFuture<Accepted> closeFor(String operator, OrderKey key, Terms terms, Timing timing);

    /** By venue: the newest balance that it has reported to any shard's leader. */
    CompletableFuture<Map<String, VenueFunds.Balance>> balances();

    CompletableFuture<List<RemovedSymbols.Row>> removedSymbols();

    default CompletableFuture<MergedBook> book(String contract, Outcome outcome) {
        return book(contract, outcome, MergedBook.WHOLE);
    }

    CompletableFuture<MergedBook> book(String contract, Outcome outcome, int depth);

    /** Fails as this trader's order would, if a kill switch or a limit forbids it. */
    CompletableFuture<Quote> quote(String trader, String contract, Terms terms);

    default CompletableFuture<Desk> change(String by, DeskChange change) {
        return change(by, change, now());
    }

    /**
     * Completes once every shard has committed the change, and fails with {@link PartlySaved} if only some have. A kill or
     * a revocation reaches every shard that has a leader, even without shard 0. A change that goes in slices may take more
     * than five seconds.
     */
    CompletableFuture<Desk> change(String by, DeskChange change, Timing timing);

    /** Fails with {@code CONFLICT} if saving these would replace a symbol under open orders, take one that is in use, or hand a position to another market. */
    CompletableFuture<?> checkListings(List<Contract> contracts);

    /** Fails with {@code CONFLICT} while the contract has an open order, a live child, or a position with no result. */
    CompletableFuture<?> checkRetirement(String contract);

    /** Fails with {@code CONFLICT} unless the venue's kill switch is on, and no shard has an unsettled child or an unpaid position there. */
    CompletableFuture<?> checkVenueRetirement(String venue);

    /** For one that {@link Adjustment#onlyReduces}. Fails unless that much is held, with all adjustments up to that version of the desk. */
    CompletableFuture<?> checkAdjustment(DeskVersion basis, Adjustment adjustment);

    default CompletableFuture<Order> settleByHand(
            String by, String childId, List<Execution> fills, String note, boolean route) {
        return settleByHand(by, childId, fills, note, route, now());
    }

    /** Ends a child on an operator's word that these, with those already known, are all of its fills. */
    CompletableFuture<Order> settleByHand(
            String by, String childId, List<Execution> fills, String note, boolean route, Timing timing);

    /** Gives an order that reached its cap on children as many again. */
    CompletableFuture<Order> resume(String by, String orderId, Timing timing);

    /**
     * Lets every shard go on without the venue's list of children. It changes nothing where that was not awaited.
     *
     * @param intact the starts that, by the operator's word, lost no order. It may follow a plain waiver.
     */
    CompletableFuture<?> waive(String by, String venue, IntactStarts intact, Timing timing);

    default CompletableFuture<?> waive(String by, String venue, Timing timing) {
        return waive(by, venue, IntactStarts.NONE, timing);
    }

    /** Lets every shard trade after a long outage. It changes nothing where none waits. */
    CompletableFuture<?> reopen(String by, Timing timing);

    /** Lets every shard go on whose positions a pick has left in doubt. It changes nothing on any other. */
    CompletableFuture<?> positionsChecked(String by, Timing timing);

    CompletableFuture<ShardHealth> health(int shard);

    /** Every replica of every shard. One that this front has no link to is left out. */
    List<ReplicaView> replicas();

    /** Whether every shard has a leader in reach, and the desk has caught up with them. Until then it may lack keys. */
    boolean ready();

    boolean anyLeaderInReach();

    /** Whether shard 0, which keeps the FIX sessions, has no leader in reach. */
    boolean lacksShard0();

    /** Whether the shard's orders now come from this router's own replica. From another's, each reader gets a copy. */
    default boolean readsOwnReplica(int shard) {
        return true;
    }

    /** The shards that may be trading without this router: no leader is in reach, and either no majority is, or a replica follows one. */
    List<Integer> shardsOutOfReach();

    /**
     * Whether another router says that it can open a FIX session, and lacks fewer shards if this one has shard 0. A "no" takes
     * a second, and may be only silence.
     */
    CompletableFuture<Boolean> anotherRouterIsBetter();

    /** Whether a leader keeps new orders back while it checks, after a start, that no history was lost. */
    boolean reopening();

    /** Whether a shard waits for {@link #reopen}. */
    boolean awaitsReopen();

    /** Whether new orders have lately been refused here for a flood. */
    boolean flooded();

    /**
     * An order after a request.
     *
     * @param changed false for a repeat, and for a cancel of an order that was already final
     */
    record Accepted(Order order, boolean changed) {}

    /** Positions, and the cursor from which an order stream gives what they lack. */
    record PositionPage(
            List<Valuation> rows, List<CustomerPosition> customers, RetiredTotal retired, Cursor streamCursor) {}

    /** Either the order that had the id, or until when the id is barred. */
    record CancelledById(@Nullable Accepted order, long barredUntilMicros) {}

    /**
     * Some orders.
     *
     * @param next null after the last page; one with long histories may hold fewer orders than its limit
     * @param removed the trades of orders that would be on this page or a later one, if they were still kept
     */
    record Page(List<Order> orders, @Nullable Cursor next, RemovedTrades removed) {
        public Page(List<Order> orders, @Nullable Cursor next) {
            this(orders, next, RemovedTrades.NONE);
        }
    }

    /** A FIX session as its last connection left it, and the epoch of the connection that has it now. */
    record OpenedSession(FixSession was, SessionEpoch epoch) {}

    /**
     * What shard 0 says of the connections whose sessions it was given.
     *
     * @param displaced those that were not saved, because their sessions have been taken over or dropped
     * @param takenOver those whose sessions later Logons have taken over
     * @param notAlone those whose traders have logged on under other SenderCompIDs too
     */
    record SavedSessions(List<Long> displaced, List<Long> takenOver, List<Long> notAlone) {}

    /** What a replica last said of itself. */
    record ReplicaView(int shard, int router, ReplicaStatus status, VenueContact contact) {}

    /** Hears a stream. */
    interface StreamListener {
        /** Whether a restore may have lost the reader's cursor, so that even a stream that begins now may follow a gap. */
        default boolean pastUnknown() {
            return false;
        }

        /** Called first, without waiting for any shard. A stream resumed from here gives all that this one owes. */
        default void opened(Cursor at) {}

        /** An order's new state, and the cursor from which to resume after it. */
        void changed(Order order, Cursor after);

        /** The stream goes on, but lacks orders of this shard that were removed for their age, or lost, since its cursor. */
        default void gap(int shard) {}

        /** Called once, when the opening orders of every shard have been delivered. */
        void live(Cursor at);

        /** A long catch-up comes in pages. The next is fetched once the listener has run this task. */
        default void whenReady(Runnable nextPage) {
            nextPage.run();
        }
    }

    /** A stream that is being followed. */
    interface Subscription {
        void close();
    }
}
