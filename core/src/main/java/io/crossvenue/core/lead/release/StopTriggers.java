package io.crossvenue.core.lead.release;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.jobs.OrderWalk;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Stop;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;

/** Keeps the waiting stops by contract, and logs the triggers of those that the market has reached, oldest first. */
final class StopTriggers {
    /** A router that has just started may not have heard from the venue with the best price. */
    private static final long QUIET_START_NS = 2_000 * Time.MILLIS;
    /** A listing can be barred, replaced or found halted with no change to a book, so all are looked at this often. */
    private static final long PASS_NS = 1_000 * Time.MILLIS;

    private final Proposals proposals;
    private final Time time;
    private final ObjIntConsumer<Order> checkDistance;
    private final ContractStops.Context context;
    private final NavigableMap<String, ContractStops> contracts = new TreeMap<>();
    private final OrderWalk<String> pass;
    private final Queue<Reached> reached =
            new PriorityQueue<>(Comparator.comparing(each -> each.orders().first()));
    private boolean started;
    private boolean passDue;

    /** The stops at one price, and the price of YES that reached them. */
    record Reached(NavigableSet<Long> orders, int marketPrice) {}

    StopTriggers(
            Proposals proposals,
            Liquidity liquidity,
            Decisions decisions,
            Time time,
            ObjIntConsumer<Order> checkDistance) {
        this.proposals = proposals;
        this.time = time;
        this.checkDistance = checkDistance;
        context = new ContractStops.Context(liquidity, decisions, time, time.nowNs() + QUIET_START_NS, this::reach);
        pass = new OrderWalk<>(time::inSlices, List.of(OrderWalk.Members.of(contracts.navigableKeySet())), this::visit);
    }

    void start() {
        started = true;
        passSoon(Math.max(0, context.quietUntilNs() - time.nowNs()));
    }

    void close() {
        contracts.values().forEach(ContractStops::close);
    }

    void follow(Order order) {
        String contract = order.key().contract();
        ContractStops stops = contracts.get(contract);
        if (waits(order)) {
            if (stops == null) {
                stops = new ContractStops(contract, context);
                contracts.put(contract, stops);
                passSoon(PASS_NS);
            }
            stops.add(order);
        } else if (stops != null) {
            stops.remove(order);
        }
    }

    void arrive(Order order) {
        ContractStops stops = contracts.get(order.key().contract());
        if (stops != null) {
            stops.look();
        }
    }

    private void passSoon(long delayNs) {
        if (started && !passDue && !contracts.isEmpty()) {
            passDue = true;
            time.after(delayNs, () -> {
                passDue = false;
                pass.start();
                passSoon(PASS_NS);
            });
        }
    }

    private boolean visit(String contract) {
        ContractStops stops = contracts.get(contract);
        if (stops != null && stops.isEmpty()) {
            contracts.remove(contract);
            stops.close();
        } else if (stops != null) {
            stops.look();
        }
        return true;
    }

    private void reach(List<Reached> more) {
        boolean idle = reached.isEmpty();
        reached.addAll(more);
        if (idle) {
            time.inSlices(this::triggerNext);
        }
    }

    private boolean triggerNext() {
        Reached oldest = reached.remove();
        Order order = proposals.ledger().orders().byNumber(oldest.orders().first());
        oldest.orders().pollFirst();
        if (!oldest.orders().isEmpty()) {
            reached.add(oldest);
        }
        if (order != null && waits(order) && proposals.failures.careOf(order).routed()) {
            proposals.failures.at(order, () -> trigger(order, oldest.marketPrice()));
        }
        return !reached.isEmpty();
    }

    private void trigger(Order order, int yesPrice) {
        int price = Outcome.YES.price(yesPrice, order.terms().outcome());
        if (!proposals.propose(
                new OrderEdit.Release(order.number(), order.terms().size(), price))) {
            follow(order); // It has expired by a clock that may yet go back.
            return;
        }
        try {
            checkDistance.accept(order, price);
        } catch (Refusal tooFar) {
            proposals.propose(new OrderEdit.Annotate(order.number(), tooFar.detail()));
            proposals.propose(new OrderEdit.StopOrder(order.number(), Stop.DISTANCE_LIMIT, ""));
        }
    }

    private static boolean waits(Order order) {
        return order.awaitsTrigger() && !order.isFinal() && order.stop() == null;
    }
}
