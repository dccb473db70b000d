package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.gateway.VenueTiming.LikelyTrip;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives up contracts that an order would have to wait for, in exchange for dearer ones that it can have at once. Each
 * costs at most the order's {@code payForSpeed} more than the one that it replaces, and the order never fills less.
 */
record PayForSpeed(Proposals proposals, Liquidity liquidity, Offers offers, ChildPlanner splitter) {
    /** A venue is slow if its answer takes this much longer than twice the quickest one's. Less is worth nobody's money. */
    private static final long SLOWER_NS = 25 * Time.MILLIS;

    /**
     * @param bought the dearer size
     * @param givenUp the size that it replaces
     * @param paidMicros the difference, for each book that has some of the dearer size
     */
    record Swap(List<Offer> bought, List<Offer> givenUp, Map<Book, Long> paidMicros) {
        static final Swap NONE = new Swap(List.of(), List.of(), Map.of());

        boolean isEven() {
            return Offer.size(bought) == Offer.size(givenUp);
        }
    }

    private record Part(Book book, long costMicros, long size) {}

    /** @param round what the order would do if it paid nothing */
    Swap swap(Taker taker, List<Offer> sure, ChildPlanner.Round round) {
        int price = price(proposals, taker);
        if (price == 0) {
            return Swap.NONE;
        }
        List<Offer> probes = round.hoped().stream()
                .filter(leg -> offers.mayProbe(taker, leg))
                .toList();
        List<Offer> quick = quick(taker, sure, round.legs(), probes);
        if (round.doubtful() == 0 && quick.equals(sure)) {
            return Swap.NONE;
        }
        Side side = taker.terms().side();
        List<Offer> best = Planner.together(round.legs(), round.hoped(), side);
        List<Offer> atOnce = splitter.split(quick, taker.terms(), taker.size());
        List<Offer> awaited = Planner.without(best, atOnce);
        long mostMicros = price * Dollars.MICROS_PER_PRICE_UNIT;
        Swap swap = swap(awaited, Planner.without(atOnce, best), side, mostMicros);
        // The venues that it gives up may trade in coarser steps than those that it buys on.
        for (long step = 10; step <= Sizes.ONE && !swap.isEven(); step *= 10) {
            long size = Sizes.roundDown(Offer.size(swap.bought), step);
            swap = swap(awaited, Planner.split(swap.bought, side, size), side, mostMicros);
        }
        return swap.isEven() ? swap : Swap.NONE;
    }

    /** The dearest awaited contract is replaced by the cheapest other one, for as long as that is within the price. */
    private static Swap swap(List<Offer> awaited, List<Offer> instead, Side side, long mostMicros) {
        List<Part> left = cheapestFirst(awaited, side);
        Map<Book, Long> paid = new HashMap<>();
        long size = 0;
        for (Part dearer : cheapestFirst(instead, side)) {
            long unused = dearer.size;
            while (unused > 0
                    && !left.isEmpty()
                    && dearer.costMicros - left.get(left.size() - 1).costMicros <= mostMicros) {
                Part replaced = left.remove(left.size() - 1);
                long some = Math.min(unused, replaced.size);
                if (some < replaced.size) {
                    left.add(new Part(replaced.book, replaced.costMicros, replaced.size - some));
                }
                paid.merge(
                        dearer.book,
                        Sizes.totalMicros(Math.max(0, dearer.costMicros - replaced.costMicros), some),
                        Long::sum);
                unused -= some;
                size += some;
            }
        }
        List<Offer> kept = Planner.split(awaited, side, Offer.size(awaited) - size);
        return new Swap(Planner.split(instead, side, size), Planner.without(awaited, kept), paid);
    }

    private static List<Part> cheapestFirst(List<Offer> legs, Side side) {
        List<Part> parts = new ArrayList<>();
        for (Offer leg : legs) {
            for (Level level : leg.levels()) {
                parts.add(new Part(leg.book(), side.cost(level.netMicros()), level.size()));
            }
        }
        parts.sort(Comparator.comparingLong(Part::costMicros));
        return parts;
    }

    /** The order's own, or else its trader's default. */
    static int price(Proposals proposals, Taker taker) {
        Trader trader = proposals.ledger().desk().trader(taker.trader());
        return taker.terms().options().payForSpeedOr(trader == null ? 0 : trader.payForSpeed());
    }

    static boolean slow(long tripNs, long quickestNs) {
        return (tripNs - SLOWER_NS) / 2 > quickestNs;
    }

    /**
     * The parts of the offers that need no wait. A colleague who must step aside costs one more trip. A venue that may or
     * may not be slow keeps its leg and gets no more, so that nothing is paid on a guess.
     *
     * @param probes the legs that go at once to venues whose feeds are broken
     */
    private List<Offer> quick(Taker taker, List<Offer> sure, List<Offer> legs, List<Offer> probes) {
        Map<Book, LikelyTrip> trips = new HashMap<>();
        long quickestNs = Long.MAX_VALUE;
        for (Offer offer : sure) {
            if (liquidity.ready(offer.book())) {
                LikelyTrip trip = trip(taker, offer);
                trips.put(offer.book(), trip);
                quickestNs = Math.min(quickestNs, trip.mostNs());
            }
        }
        List<Offer> quick = new ArrayList<>();
        for (Offer offer : sure) {
            LikelyTrip trip = trips.get(offer.book());
            if (trip != null && !slow(trip.leastNs(), quickestNs)) {
                Offer part = offer;
                if (slow(trip.mostNs(), quickestNs)) {
                    part = Offer.on(offer.book(), legs);
                } else if (slow(2 * trip.leastNs(), quickestNs)
                        && !offers.inTheWay(taker, offer).isEmpty()) {
                    part = offers.inFront(taker, offer.book(), false);
                }
                if (part != null) {
                    quick.add(part);
                }
            }
        }
        for (Offer probe : probes) {
            if (!slow(trip(taker, probe).leastNs(), quickestNs)) {
                quick.add(probe);
            }
        }
        return quick;
    }

    private LikelyTrip trip(Taker taker, Offer offer) {
        return liquidity.gateway(offer.book()).timing().likelyTrip(taker.nowNs());
    }
}
