package io.crossvenue.api.fix;

import io.crossvenue.config.Keys;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.DismissedIds;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.FirstSentOrders;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.SessionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TokenRange;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.FixSessions;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.core.session.StreamPosition;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.shard.leader.CancelReach;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A cluster of one real ledger. The test plays its venues. */
final class LedgerFront extends UnreliableFront {
    private static final Command.Checked CHECKED = new Command.Checked(0, Holding.NONE);

    /** The first submit of each id, saved or not, which a test may deliver late. */
    final Map<String, Terms> submitted = new HashMap<>();

    private final Map<String, SessionEpoch> submittedIn = new HashMap<>();

    /** How far the clock that decides is behind, and whether the routers know that it may be. */
    long slowMicros;

    boolean inDoubt;
    boolean cutOff;
    boolean anotherRouterIsBetter;
    int renewalsElsewhere;

    int renewals;
    Timing lastRenewal;
    int epochsRecalled;
    List<Integer> outOfReach = List.of();
    List<Integer> leaderless = List.of();
    /** A cancel is then never saved or answered. */
    boolean losesCancels;
    /** A contract that passes for one of shard 1. While it is set, no other takes a submit or an amendment. */
    String secondShard = "";

    /** A flood dismisses it at the front, so it reaches no leader. */
    boolean dismissesNextSubmit;

    boolean cannotRuleOut;
    boolean historyLost;
    boolean hasReplica = true;
    /** An order that is answered for as lost. */
    String lostId = "";

    boolean amendmentsTooFast;
    boolean restored;
    boolean amendmentsOverLimit;
    final Ledger ledger;
    private final List<Follower> followers = new ArrayList<>();
    private final List<Runnable> deskListeners = new ArrayList<>();
    private int executions;

    private record Follower(String trader, StreamListener listener) {}

    LedgerFront(Loop loop) {
        this(loop, 0);
    }

    LedgerFront(Loop loop, int shard) {
        super(loop);
        ledger = new Ledger(new OrderIds("K", shard), this::publish);
        apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT));
        FeeSchedule free = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);
        revise(new DeskChange.Together(List.of(
                new DeskChange.PutVenues(Stream.of("alder", "birch")
                        .map(name -> new VenueTerms(name, Finality.ORDERED, 1, 1_000, 0, free))
                        .toList()),
                new DeskChange.PutContracts(
                        List.of(new Contract("RAIN", "", List.of()), new Contract("SNOW", "", List.of()))),
                new DeskChange.PutTraders(Stream.of("alice", "bob", "olga")
                        .map(name -> new Trader(
                                name,
                                name.equals("olga") ? Role.OPERATOR : Role.TRADER,
                                List.of(Keys.hash(name + "-key-for-tests")),
                                Limits.UNSET))
                        .toList()))));
    }

    List<Order> all() {
        return List.copyOf(ledger.orders().all());
    }

    void tellOfGap() {
        followers.forEach(follower -> stream.pass(() -> follower.listener.gap(0)));
    }

    int followers() {
        return followers.size();
    }

    Order named(String clientOrderId) {
        return ledger.orders().all().stream()
                .filter(order -> order.key().clientOrderId().equals(clientOrderId))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public boolean readsOwnReplica(int shard) {
        return hasReplica;
    }

    void revise(DeskChange change) {
        apply(new DeskCommand.Revise(new Revision(desk().revision() + 1, desk().revision(), "olga", 0, change)));
        deskListeners.forEach(loop::execute);
    }

    /** An order of Alice's that came by another way. */
    void enter(String clientOrderId, Terms terms) {
        apply(untagged(new OrderKey("alice", "RAIN", clientOrderId), terms, ChangeDate.NONE));
    }

    /** The first submit with this id reaches the leader now. */
    void deliverLate(String clientOrderId) {
        apply(new SessionCommand.RaiseEpoch(submittedIn.get(clientOrderId)));
        enter(clientOrderId, submitted.get(clientOrderId));
    }

    void route(String clientOrderId, String venue, int price, long size) {
        Order order = named(clientOrderId);
        Listing listing = new Listing(venue, order.key().contract(), Outcome.YES);
        apply(new Command.Route(order.number(), new Intent(listing, price, Sizes.of(size), false, 0)));
    }

    /** Tells of the newest child, and of one more fill unless the size is 0. */
    void report(String clientOrderId, ChildState state, long size, long feeMicros) {
        Order order = named(clientOrderId);
        Child child = order.children().get(order.children().size() - 1);
        List<Execution> fills = size == 0
                ? List.of()
                : List.of(new Execution("e" + ++executions, child.intent().price(), Sizes.of(size), feeMicros));
        apply(new Command.Report(order.number(), child.id(), state, child.filled() + Sizes.of(size), fills, 0, ""));
    }

    void fill(String clientOrderId, String venue, int price, long size, long feeMicros) {
        route(clientOrderId, venue, price, size);
        report(clientOrderId, ChildState.FILLED, size, feeMicros);
    }

    /** The order keeps as little of its past as it can. */
    void trim(String clientOrderId) {
        apply(new OrderEdit.Trim(named(clientOrderId).number(), 1, 1));
    }

    void stop(String clientOrderId, Stop why) {
        apply(new OrderEdit.StopOrder(named(clientOrderId).number(), why, ""));
    }

    boolean apply(Command command) {
        return ledger.apply(command, clockMicros());
    }

    /** Its order gets an id that is short enough to write out, such as K001. */
    private static Command untagged(OrderKey key, Terms terms, ChangeDate date) {
        Command.Submit dated = new Command.Submit(key, terms, CHECKED, Arrival.UNSEEN, date);
        return new Command.Submit(
                key, terms, CHECKED, Arrival.UNSEEN, true, false, dated.decidedAtMicros(), dated.vagueDate());
    }

    private void publish(Order order) {
        for (Follower follower : followers) {
            if (follower.trader().equals(order.key().trader())) {
                stream.pass(() -> follower.listener().changed(order, at(order.version())));
            }
        }
    }

    private static Cursor at(long version) {
        return new Cursor(List.of(version));
    }

    private Order find(Trader viewer, OrderRef ref) {
        Order order = ref instanceof OrderRef.ById byId
                ? ledger.orders().byNumber(ledger.ids().number(byId.orderId()))
                : ledger.orders().byKey(((OrderRef.ByKey) ref).key());
        if (order == null || !(viewer.operator() || order.key().trader().equals(viewer.name()))) {
            throw new Refusal(
                    historyLost && ref instanceof OrderRef.ByKey ? Refusal.Kind.MAY_BE_LOST : Refusal.Kind.NOT_FOUND,
                    "unknown order");
        } else if (order.id().equals(lostId)) {
            throw new Refusal(Refusal.Kind.FORGOTTEN, "the order is lost");
        }
        return order;
    }

    @Override
    public Desk desk() {
        return ledger.desk();
    }

    @Override
    public CompletableFuture<Desk> confirmDesk() {
        return outOfReach.contains(0)
                ? CompletableFuture.failedFuture(new Refusal(Refusal.Kind.UNAVAILABLE, "no leader"))
                : CompletableFuture.completedFuture(desk());
    }

    @Override
    public void onDeskChange(Runnable task) {
        deskListeners.add(task);
    }

    @Override
    public int shardOf(String contract) {
        return contract.equals(secondShard) ? 1 : 0;
    }

    private void requireLeader(OrderKey key) {
        if (!secondShard.isEmpty() && shardOf(key.contract()) == 0) {
            throw new Refusal(Refusal.Kind.UNAVAILABLE, "no leader");
        }
    }

    @Override
    public CompletableFuture<Accepted> submit(OrderKey key, Terms terms, Timing timing) {
        if (dismissesNextSubmit) {
            dismissesNextSubmit = false;
            apply(new CancelCommand.DismissIds(List.of(DismissedIds.fingerprint(key)), TimeUnit.DAYS.toMicros(7)));
            return CompletableFuture.failedFuture(DismissedIds.refusal());
        }
        submitted.putIfAbsent(key.clientOrderId(), terms);
        submittedIn.putIfAbsent(key.clientOrderId(), timing.epoch());
        return change(() -> {
            requireLeader(key);
            apply(new ShardCommand.AdvanceClock(loop.wallMicros()));
            boolean changed = withName(key) == null;
            if (changed) {
                apply(new SessionCommand.RaiseEpoch(timing.epoch()));
                LastWord lastWord = new LastWord(timing.ageless(), clockMicros());
                lastWord.checkSubmit(ledger.cancels().cancelAlls(), key, terms);
                lastWord.checkName(ledger.cancels().ruledOut(), key);
                apply(untagged(key, terms, lastWord.date()));
            }
            Order order = withName(key);
            if (!order.submitted().sameAs(terms) || !order.key().equals(key)) {
                throw new Refusal(Refusal.Kind.CONFLICT, "clientOrderId is already used, with other terms");
            }
            return new Accepted(order, changed);
        });
    }

    private Order withName(OrderKey key) {
        Order order = ledger.orders().byKey(key);
        return order != null ? order : ledger.orders().byKey(key.ofCancel(key.clientOrderId()));
    }

    @Override
    public CompletableFuture<Order> ruleOut(SessionEpoch epoch, OrderKey key, Terms terms, FirstSentOrders own) {
        return call(() -> {
            if (withName(key) != null) {
                return withName(key);
            } else if (cannotRuleOut) {
                throw new Refusal(Refusal.Kind.UNAVAILABLE, "no leader");
            }
            apply(new SessionCommand.RaiseEpoch(epoch));
            apply(new CancelCommand.RuleOutName(key, epoch.session().senderCompId(), clockMicros()));
            if (historyLost && terms == null) {
                throw new Refusal(Refusal.Kind.FORGOTTEN, "history was lost");
            } else if (own != null) {
                own.requireNoneMeant(ledger.orders(), key);
            }
            throw new Refusal(Refusal.Kind.NEVER_ENTERED, "unknown order");
        });
    }

    @Override
    public CompletableFuture<Accepted> cancel(Trader viewer, OrderRef ref, String cancelId) {
        if (losesCancels) {
            return new CompletableFuture<>();
        }
        return call(() -> {
            Order order = find(viewer, ref);
            apply(new OrderEdit.StopOrder(order.number(), Stop.TRADER, "", cancelId));
            return new Accepted(find(viewer, ref), !order.isFinal());
        });
    }

    @Override
    public CompletableFuture<?> cancelAll(OrderSelection orders, RequestName name, TokenRange behind, Timing timing) {
        return call(() -> {
            CancelReach reach = CancelReach.of(
                    ledger, new Call.CancelAll(orders, name, behind), timing.date(), timing.epoch(), clockMicros());
            apply(reach.command());
            while (ledger.kills().pending()) {
                apply(new DeskCommand.SweepKills(8));
            }
            if (reach.leavesDoubt()) {
                throw new Refusal(RefusalCode.HELD_UP, "some orders were spared");
            }
            return true;
        });
    }

    @Override
    public void renewLeaseElsewhere(Lease lease, Timing timing) {
        renewalsElsewhere++;
    }

    @Override
    public CompletableFuture<?> renewLease(Lease lease, Timing timing) {
        renewals++;
        lastRenewal = timing;
        return call(() -> ledger.apply(new CancelCommand.PutLease(lease), clockMicros()));
    }

    @Override
    public CompletableFuture<Accepted> amend(Trader viewer, OrderRef ref, Amendment amendment, Timing timing) {
        return change(() -> {
            Order order = find(viewer, ref);
            requireLeader(order.key());
            if (amendmentsTooFast) {
                throw new Refusal(Refusal.Kind.TOO_FAST, "too fast");
            }
            LastWord lastWord = new LastWord(timing, clockMicros());
            if (!order.amendments().contains(amendment)) {
                if (withName(order.keyOf(amendment)) != null) {
                    throw new Refusal(Refusal.Kind.CONFLICT, "amendId is already in use");
                }
                apply(new SessionCommand.RaiseEpoch(timing.epoch()));
                lastWord.checkName(ledger.cancels().ruledOut(), order.keyOf(amendment));
                lastWord.checkAmendment(order);
                if (amendmentsOverLimit) {
                    Refusal refusal = new Refusal(Refusal.Kind.NOT_ALLOWED, "over the limit");
                    if (lastWord.bindsEveryCopy(refusal)) {
                        apply(new OrderEdit.SpendAmendId(order.number(), amendment.id()));
                    }
                    throw refusal;
                }
            }
            boolean changed = apply(new Command.Amend(order.number(), amendment, CHECKED, "", lastWord.date()));
            return new Accepted(find(viewer, ref), changed);
        });
    }

    @Override
    public CompletableFuture<Order> order(Trader viewer, OrderRef ref) {
        return call(() -> find(viewer, ref));
    }

    @Override
    public CompletableFuture<Page> orders(String trader, boolean openOnly, Cursor from, int limit) {
        return call(() -> {
            List<Order> page = ledger.orders()
                    .of(trader)
                    .filter(order -> from.positions().isEmpty()
                            || order.number() < from.positions().get(0))
                    .filter(order -> !openOnly || !order.isFinal())
                    .sorted(Comparator.comparingLong(Order::number).reversed())
                    .limit(limit)
                    .toList();
            return new Page(
                    page, page.size() < limit ? null : at(page.get(limit - 1).number()));
        });
    }

    @Override
    public Subscription stream(String trader, Cursor from, StreamListener listener) {
        Refusal.require(from.positions().size() <= 1, "cursor is not from this cluster");
        long after = from.equals(Cursor.START)
                ? StreamPosition.openingSince(ledger.version())
                : from.positions().get(0);
        listener.opened(at(after));
        if (restored && listener.pastUnknown()) {
            stream.pass(() -> listener.gap(0));
        }
        ledger.orders()
                .of(trader)
                .filter(order -> order.version() > (order.isFinal() ? StreamPosition.storedAfter(after) : after))
                .sorted(Comparator.comparingLong(Order::version))
                .forEach(order -> stream.pass(() -> listener.changed(order, at(after))));
        Cursor now = at(ledger.version());
        stream.pass(() -> listener.live(now));
        Follower follower = new Follower(trader, listener);
        followers.add(follower);
        return () -> followers.remove(follower);
    }

    @Override
    public CompletableFuture<OpenedSession> openSession(
            FixSession.Id id, long connection, boolean reset, Timing timing) {
        return sessionCall(() -> {
            FixSession was = ledger.session(id);
            apply(new SessionCommand.OpenSession(id, connection, reset));
            SessionEpoch epoch = ledger.epochs().next(id, clockMicros());
            apply(new SessionCommand.RaiseEpoch(epoch));
            return new OpenedSession(was, epoch);
        });
    }

    @Override
    public CompletableFuture<SavedSessions> saveSessions(List<FixSession> sessions) {
        return sessionCall(() -> {
            apply(new SessionCommand.SaveSessions(sessions));
            return new SavedSessions(
                    ledger.displaced(sessions),
                    FixSessions.takenOver(sessions, ledger::session),
                    ledger.epochs().notAlone(sessions));
        });
    }

    @Override
    public void recallEpochs(FixSession.Id id) {
        epochsRecalled++;
    }

    @Override
    public boolean ready() {
        return !down;
    }

    @Override
    public long clockMicros() {
        return loop.wallMicros() - slowMicros;
    }

    @Override
    public long latestClockMicros() {
        return inDoubt ? loop.wallMicros() : clockMicros();
    }

    @Override
    public boolean flooded() {
        return false;
    }

    @Override
    public boolean reopening() {
        return false;
    }

    @Override
    public List<Integer> shardsOutOfReach() {
        return outOfReach;
    }

    @Override
    public CompletableFuture<Boolean> anotherRouterIsBetter() {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        loop.schedule(TimeUnit.SECONDS.toNanos(1), () -> answer.complete(anotherRouterIsBetter));
        return answer;
    }

    @Override
    public boolean lacksShard0() {
        return outOfReach.contains(0) || leaderless.contains(0);
    }

    @Override
    public boolean anyLeaderInReach() {
        return !cutOff;
    }
}
