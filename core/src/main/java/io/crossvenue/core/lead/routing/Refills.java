package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Says how long an immediate order that has emptied the books goes on for size that comes back. Such size was never on
 * offer to it, so the time follows what it can expect to win, by how quickly size has come back for earlier orders.
 */
final class Refills {
    private static final long WAIT_MAX_NS = 450 * Time.MILLIS;

    /** An order that can win this much waits for the longest time. Half as much is worth a quarter of it. */
    private static final double WORTH_MOST_MICROS = 150e6;

    /** What a contract is worth to its trader, besides what it saves against the limit. */
    private static final long FILL_EACH_MICROS = 10_000;

    /** What is known of refills fades over this much waiting by all orders. */
    private static final double MEMORY_NS = 20_000.0 * Time.MILLIS;

    /** A first child that found next to nothing must not make a market seem to refill without end. */
    private static final double RETURNS_MAX = 8;

    private final Proposals proposals;
    private final Liquidity liquidity;

    /** How many times taken size has come back, for each longest wait. A new leader assumes twice. */
    private double returns = 2;

    Refills(Proposals proposals, Liquidity liquidity) {
        this.proposals = proposals;
        this.liquidity = liquidity;
    }

    /** How much longer the order goes on. It is 0 or less once it should end. */
    long leftNs(Order order, Taker taker) {
        return waitNs(order, taker) - taker.work().ageNs(taker.nowNs());
    }

    private long waitNs(Order order, Taker taker) {
        if (order.filled() == 0) {
            // Other orders have just claimed all that there is, and a few trips will tell whether they get it.
            boolean contested = liquidity.books(order).stream()
                    .anyMatch(
                            book -> liquidity.own(book).takingSize(order.terms().yesSide()) > 0);
            return contested ? Math.min(WAIT_MAX_NS, fewTripsNs(order)) : 0;
        }
        Terms terms = order.terms();
        long depth = depth(order);
        long winnable = Math.min(terms.size() - depth, (long) (returns * (double) depth));
        long savedEach = terms.side().cost(terms.limit() * Dollars.MICROS_PER_PRICE_UNIT - order.averageNetMicros());
        long waitCostsEach = PayForSpeed.price(proposals, taker) * Dollars.MICROS_PER_PRICE_UNIT;
        long worthMicros = Sizes.totalMicros(Math.max(0, savedEach + FILL_EACH_MICROS - waitCostsEach), winnable);
        double share = Math.min(1, (double) worthMicros / WORTH_MOST_MICROS);
        return (long) (share * share * WAIT_MAX_NS);
    }

    /** The slowest venue's round trip, unless that is far beyond the others'. */
    private long fewTripsNs(Order order) {
        long[] tripsNs = liquidity.books(order).stream()
                .mapToLong(book -> liquidity.gateway(book).timing().usualRoundTripNs())
                .sorted()
                .toArray();
        return Math.min(tripsNs[tripsNs.length - 1], 3 * tripsNs[(tripsNs.length - 1) / 2]);
    }

    /** What the books held for the order: the fills of its first child on each venue that had any. */
    private static long depth(Order order) {
        Set<String> venues = new HashSet<>();
        long size = 0;
        for (Child child : order.children()) {
            size += child.filled() > 0 && venues.add(child.venue()) ? child.filled() : 0;
        }
        return size;
    }

    /** Whether the plan would only go back to levels that the order has emptied, with its time for that up and without completing it. */
    boolean overdue(Order order, Taker taker, TakingPlan plan) {
        if (plan.steps.isEmpty() || !taker.work().misses.emptiedAny()) {
            return false;
        }
        List<Offer> legs = plan.legs();
        return Offer.size(legs) < taker.size()
                && emptied(taker, legs)
                && plan.waits().stream().allMatch(wait -> emptied(taker, wait.wanted()))
                && leftNs(order, taker) <= 0;
    }

    private static boolean emptied(Taker taker, List<Offer> legs) {
        return legs.stream().flatMap(leg -> leg.levels().stream()).allMatch(taker.work().misses::hasEmptied);
    }

    /** Call it once a child has claimed the leg. */
    void claimed(Order order, OrderWork work, Offer leg) {
        Terms terms = order.terms();
        if (OrderWork.patient(terms)) {
            return;
        }
        for (Level level : leg.levels()) {
            int price = terms.outcome().price(level.price(), Outcome.YES);
            long shown = leg.book().side(terms.yesSide().opposite()).sizeAt(price);
            if (liquidity.own(leg.book()).allClaimed(terms.yesSide(), price, shown)) {
                work.misses.emptied(level);
            }
        }
    }

    /** Learns from an order that has ended short, since it would have taken all that came back while it lasted. */
    void endedShort(Order order, long ageNs) {
        long depth = depth(order);
        if (depth > 0 && ageNs > 0 && ageNs <= 2 * WAIT_MAX_NS) {
            double cameBack = Math.min(RETURNS_MAX, (double) (order.filled() - depth) / (double) depth);
            returns += (cameBack * WAIT_MAX_NS - returns * (double) ageNs) / MEMORY_NS;
        }
    }
}
