package io.crossvenue.router.shard.leader;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.Leader;
import io.crossvenue.core.lead.Tactics;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.market.VenueBooks;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.WireCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Leader} over a throwaway ledger, so that the JVM has loaded and compiled its code before this router
 * first takes over. A follower never runs that code. The run has no socket, file or clock, and shares no state with the
 * real shards.
 */
public final class LeaderDryRun implements Leader.Listener, Ledger.Listener, Time {
    static final int TERMS = 3;

    /** HotSpot compiles a method after some 200 calls, and one order in four rests. */
    static final int ORDERS_PER_TERM = 300;

    private static final String NAME = "dry-run";
    private static final List<String> VENUES = List.of("a", "b", "c");
    private static final long STEP_NS = 2 * MILLIS;
    private static final long RESTS_NS = 50 * MILLIS;

    private final Ledger ledger = new Ledger(new OrderIds("DRY", 0), this);
    private final Market market = new Market(0, 1);
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs));
    private final Queue<Runnable> afterCommit = new ArrayDeque<>();
    private final List<Order> accepted = new ArrayList<>();
    private long nowNs = STEP_NS;
    private int submitted;

    private record Timer(long dueNs, Runnable task) {}

    private LeaderDryRun() {}

    /** Returns the ledger as the run left it. */
    public static Ledger run() {
        LeaderDryRun run = new LeaderDryRun();
        run.openDesk();
        for (int term = 1; term <= TERMS; term++) {
            run.lead(term);
        }
        return run.ledger;
    }

    private void openDesk() {
        FeeSchedule fee = new FeeSchedule(new FeeRates(70_000, 0, 0), FeeRates.FREE, 10_000, Rounding.UP);
        DeskChange desk = new DeskChange.Together(List.of(
                new DeskChange.PutVenues(VENUES.stream()
                        .map(venue -> new VenueTerms(venue, Finality.NONE, 100, 100_000, 0, fee))
                        .toList()),
                new DeskChange.PutContracts(List.of(new Contract(NAME, "", List.of()))),
                new DeskChange.PutTraders(List.of(new Trader(NAME, false, List.of(), Limits.UNSET)))));
        ledger.apply(new Command.Revise(new Revision(1, 0, NAME, 0, desk)), 0);
        market.follow(ledger.desk());
        VENUES.forEach(venue -> market.feed(venue).reset(0, Book.State.OPEN));
    }

    /** A term inherits the orders that rested when the last one ended. */
    private void lead(int term) {
        timers.clear();
        Leader leader = new Leader(ledger, market, 1, term, this, Tactics.STANDARD, this);
        for (String venue : VENUES) {
            leader.gateway(venue).connected(new EchoConnection(this, leader.gateway(venue)::received), wallMicros());
        }
        ledger.orders().open().forEach(order -> cancelLater(leader, order));
        for (int i = 0; i < ORDERS_PER_TERM; i++) {
            VENUES.forEach(venue -> quote(market.feed(venue)));
            cancelLater(leader, submit(leader));
            commit(leader);
            nowNs += STEP_NS;
            while (!timers.isEmpty() && timers.element().dueNs() <= nowNs) {
                timers.remove().task().run();
                commit(leader);
            }
        }
        leader.close();
    }

    private void quote(VenueBooks books) {
        for (int depth = 0; depth < 3; depth++) {
            books.level(0, true, 4_800 - 100 * depth, 200 + submitted % 7);
            books.level(0, false, 5_000 + 100 * depth, 200 + submitted % 7);
        }
        books.caughtUp(wallMicros());
    }

    private Order submit(Leader leader) {
        boolean rests = ++submitted % 4 == 0;
        Side side = submitted % 3 == 0 ? Side.SELL : Side.BUY;
        int limit = (side == Side.BUY) == rests ? 4_400 : 5_400;
        return leader.submit(
                new OrderKey(NAME, NAME, Integer.toString(submitted)),
                new Terms(side, Outcome.YES, 300, limit, rests ? TimeInForce.GTC : TimeInForce.IOC, 0),
                new Command.Checked(0, Holding.NONE));
    }

    private void cancelLater(Leader leader, Order order) {
        if (!order.terms().immediate()) {
            after(RESTS_NS, () -> leader.propose(new Command.StopOrder(order.number(), Stop.TRADER, NAME)));
        }
    }

    private void commit(Leader leader) {
        while (true) {
            CommandBatch entry = leader.nextEntry();
            if (entry != null) {
                EntrySlices.encode(entry);
                entry.commands().forEach(command -> ledger.apply(command, entry.atMicros()));
                accepted.forEach(leader::committed);
                accepted.clear();
            } else if (afterCommit.isEmpty()) {
                return;
            } else {
                afterCommit.remove().run();
            }
        }
    }

    @Override
    public void accepted(Order order) {
        accepted.add(order);
    }

    @Override
    public void changed(Order order) {
        if (order.status().isFinal()) {
            WireCodec.encode(new Notice.One(0, order, true));
        }
    }

    @Override
    public void whenCommitted(Runnable task) {
        afterCommit.add(task);
    }

    @Override
    public void entryWanted() {}

    @Override
    public void count(RoutingEvent event) {}

    @Override
    public void findArchived(
            long order, String venue, VenueReport.Found report, BiConsumer<@Nullable Order, Long> then) {}

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return nowNs / 1_000;
    }

    @Override
    public Alarm after(long delayNs, Runnable task) {
        Timer timer = new Timer(nowNs + delayNs, task);
        timers.add(timer);
        return () -> timers.remove(timer);
    }
}
