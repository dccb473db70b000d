package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Fees;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.lead.jobs.LeaderFailures;
import io.crossvenue.core.lead.jobs.LeaderListener;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.CorrectionCommand;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A leader, its committed ledger and two scripted venues, A and B, with one contract. Commits happen when told. */
final class TestShard implements LeaderListener, Ledger.Listener {
    static final Command.Checked NEW = new Command.Checked(0, Holding.NONE);

    final ManualTime time = new ManualTime();
    final LeaderFailures failures = new LeaderFailures();
    Market market = new Market(0, 1);
    final Ledger ledger = new Ledger(new OrderIds("TEST", 0), this);
    final ScriptedVenue a = new ScriptedVenue("A", this);
    final ScriptedVenue b = new ScriptedVenue("B", this);
    final List<RoutingEvent> events = new ArrayList<>();
    Leader leader;
    /** It has books of its own in a router. Here it watches none until it leads, so it can share them. */
    Leader standby = new Leader(ledger, market, 1, time, Tactics.STANDARD, this);

    /** While set, entries wait in the log uncommitted. */
    boolean logStalled;

    boolean shortOfMemory;

    boolean deskCaughtUp = true;
    long allRoutersInTouchForNs;

    /** The leader asks for one whenever it has an order to decide for. */
    int entriesWanted;
    /** Hears each committed version of an order. */
    Consumer<Order> onChange = order -> {};

    private final Deque<CommandBatch> uncommitted = new ArrayDeque<>();
    private final List<Order> accepted = new ArrayList<>();
    private final List<Runnable> awaitingCommit = new ArrayList<>();
    private final Map<Long, Order> archive = new HashMap<>();
    private long term;
    private int submitted;

    TestShard(Finality finalityOfA) {
        this(new VenueTerms("A", finalityOfA, 100, 3_000, 0, Fees.FREE), Outcome.YES);
    }

    TestShard(VenueTerms venueA, Outcome listedOnA) {
        ledger.apply(
                new DeskCommand.Revise(new Revision(
                        1,
                        0,
                        "test",
                        0,
                        new DeskChange.Together(List.of(
                                new DeskChange.PutVenues(List.of(
                                        venueA, new VenueTerms("B", Finality.ORDERED, 100, 3_000, 0, Fees.FREE))),
                                new DeskChange.PutContracts(List.of(new Contract(
                                        "C",
                                        "",
                                        List.of(
                                                new Listing("A", "C.A", listedOnA),
                                                new Listing("B", "C", Outcome.YES))))),
                                new DeskChange.PutTraders(
                                        List.of(new Trader("T", Role.TRADER, List.of(), Limits.UNSET))),
                                new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 500)))))),
                0);
        openBooks();
    }

    /** A leader on a router that has never seen a price. */
    void restartOnEmptyBooks() {
        market = new Market(0, 1);
        standby = new Leader(ledger, market, 1, time, Tactics.STANDARD, this);
        openBooks();
    }

    private void openBooks() {
        market.follow(ledger.desk());
        market.feed("A").reset(0, Book.State.OPEN);
        market.feed("B").reset(0, Book.State.OPEN);
        newLeader();
    }

    /** What is in the log commits, and nobody is left to send it. */
    void newLeader() {
        takeOver();
        a.logOn();
        b.logOn();
        commit();
    }

    /** The same, with no logon yet. */
    void takeOver() {
        uncommitted.forEach(entry -> entry.commands().forEach(command -> ledger.apply(command, entry.atMicros())));
        uncommitted.clear();
        awaitingCommit.clear();
        accepted.clear();
        logStalled = false;
        time.dropAlarms();
        leader = standby;
        leader.begin(++term);
        standby = new Leader(ledger, market, 1, time, Tactics.STANDARD, this);
        while (standby.prepareNext()) {
            // Each call inherits an order.
        }
    }

    /** Buys 100 at up to 0.52. */
    long buy(TimeInForce timeInForce) {
        return submit(new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, timeInForce, 0));
    }

    /** Leaves a buy of 100 resting and acknowledged on A. */
    long restOnA() {
        a.shows(true, 4_000, 10);
        b.shows(true, 4_900, 10);
        long order = buy(TimeInForce.GTC);
        a.reports(ChildState.WORKING, 0);
        return order;
    }

    long submit(Terms terms) {
        long number = leader.submit(new OrderKey("T", "C", "id" + ++submitted), terms, NEW)
                .number();
        commit();
        return number;
    }

    void cancel(long order) {
        leader.propose(new OrderEdit.StopOrder(order, Stop.TRADER, "T"));
        commit();
    }

    void amend(long order, Amendment amendment) {
        leader.amend(order(order), amendment, NEW, "T", ChangeDate.NONE);
        commit();
    }

    void change(DeskChange change) {
        leader.propose(new DeskCommand.Revise(
                new Revision(ledger.desk().revision() + 1, 0, "ops", time.wallMicros(), change)));
        commit();
    }

    /** Settles A's newest child. The list gets the outcome once the venue has answered. */
    List<Optional<Refusal>> settle(long order, boolean route, Execution... fills) {
        List<Optional<Refusal>> outcome = new ArrayList<>();
        leader.settleByHand(
                new CorrectionCommand.SettleByHand(
                        new OrderEdit.Settle(order, a.child().childId(), List.of(fills), "ops", "by phone"), route),
                () -> {},
                refusal -> outcome.add(Optional.ofNullable(refusal)));
        commit();
        return outcome;
    }

    /** Moves every finished order out of the ledger. */
    void archive() {
        ledger.orders().finishedAfter(0).forEach(ended -> archive.put(ended.number(), ended));
        leader.propose(new ShardCommand.Evict(ledger.version()));
        commit();
    }

    Order order(long number) {
        return Optional.ofNullable(ledger.orders().byNumber(number)).orElse(archive.get(number));
    }

    void waitMillis(long millis) {
        commit(); // A book that has changed may have asked for an entry.
        time.advance(millis, this::commit);
    }

    void commit() {
        while (true) {
            uncommitted.addAll(leader.nextEntries());
            if (!logStalled && uncommitted.isEmpty() && !awaitingCommit.isEmpty()) {
                awaitingCommit.remove(0).run();
                continue;
            }
            if (logStalled || uncommitted.isEmpty()) {
                return;
            }
            CommandBatch entry = uncommitted.remove();
            entry.commands().forEach(command -> ledger.apply(command, entry.atMicros()));
            accepted.forEach(leader::committed);
            accepted.clear();
        }
    }

    @Override
    public LeaderFailures failures() {
        return failures;
    }

    @Override
    public boolean deskCaughtUp() {
        return deskCaughtUp;
    }

    @Override
    public long allRoutersInTouchForNs() {
        return allRoutersInTouchForNs;
    }

    @Override
    public void entryWanted() {
        entriesWanted++;
    }

    @Override
    public boolean mayGrow(Order order) {
        return !shortOfMemory;
    }

    @Override
    public void whenCommitted(Runnable task) {
        awaitingCommit.add(task);
    }

    @Override
    public void count(RoutingEvent event) {
        events.add(event);
    }

    @Override
    public void findArchived(long order, String venue, VenueReport.Found report, BiConsumer<Order, Long> then) {
        then.accept(archive.get(order), ledger.evictedThrough());
    }

    @Override
    public void changed(Order order) {
        standby.follow(order);
        onChange.accept(order);
        if (order.fills().size() + order.corrections().size() + order.children().size() < 50) {
            assertThat(OrderFormat.unpack(
                            OrderFormat.pack(order, new ByteWriter(0)).toBytes()))
                    .isEqualTo(order);
        }
    }

    @Override
    public void accepted(Order order) {
        accepted.add(order);
    }
}
