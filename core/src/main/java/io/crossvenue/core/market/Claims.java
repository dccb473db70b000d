package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Size on one book that the feed still shows, but that is not there to be had: children are aimed at it, or found it
 * gone. All prices are of YES.
 */
final class Claims {
    private static final Comparator<Claim> FIRST_TO_END = Comparator.comparingLong(claim -> claim.untilMicros);

    /** Each owner's newest claim, until the owner is released or resolved. */
    private final Map<String, Claim> byOwner = new HashMap<>(4);

    private final PriorityQueue<Claim> ending = new PriorityQueue<>(4, FIRST_TO_END);
    private final Totals buys = new Totals();
    private final Totals sells = new Totals();

    private static final class Claim {
        /** As a size: all that there is, at this price and at every better one. */
        static final long ALL = -1;

        final Totals totals;
        final long cost;
        final long size;

        /** The same owner's claim before this one. */
        @Nullable
        Claim earlier;

        long untilMicros;

        /** What the book showed through its price when an owner made it. A child takes better levels first. */
        long shown;

        Claim(Totals totals, long cost, long size) {
            this.totals = totals;
            this.cost = cost;
            this.size = size;
            count(1);
        }

        void count(int sign) {
            totals.claims += sign;
            if (size == ALL) {
                totals.gone.add(cost, sign);
            } else {
                totals.sizes.add(cost, sign * size);
            }
        }
    }

    /** One side's claims, by their price as a cost to the taker. */
    private static final class Totals {
        final PriceTotals sizes = new PriceTotals();
        /** How many claims there are on all the size. */
        final PriceTotals gone = new PriceTotals();

        int claims;
    }

    void claim(String owner, Side taker, int price, long size, long shown) {
        Claim claim = new Claim(totals(taker), taker.cost(price), size);
        claim.shown = shown;
        claim.earlier = byOwner.put(owner, claim);
    }

    void release(String owner) {
        for (Claim claim = byOwner.remove(owner); claim != null; claim = claim.earlier) {
            claim.count(-1);
        }
    }

    void resolve(String owner, long venueMicros) {
        for (Claim claim = byOwner.remove(owner); claim != null; claim = claim.earlier) {
            endAt(claim, venueMicros);
        }
    }

    void markGone(Side taker, int price, long venueMicros) {
        endAt(new Claim(totals(taker), taker.cost(price), Claim.ALL), venueMicros);
    }

    void markTaken(Side taker, int price, long size, long venueMicros) {
        endAt(new Claim(totals(taker), taker.cost(price), size), venueMicros);
    }

    void expire(long caughtUpMicros) {
        while (!ending.isEmpty() && ending.element().untilMicros <= caughtUpMicros) {
            ending.remove().count(-1);
        }
    }

    /** Whether the book has shrunk under a claim whose owner has not been answered, and whose level still shows size. */
    boolean shrunk(Side taker, Ladder ladder) {
        for (Claim newest : byOwner.values()) {
            for (Claim claim = newest; claim != null; claim = claim.earlier) {
                int price = (int) taker.cost(claim.cost);
                if (claim.totals == totals(taker)
                        && ladder.sizeAt(price) > 0
                        && ladder.sizeThrough(price) < claim.shown) {
                    return true;
                }
            }
        }
        return false;
    }

    boolean anyBolder(Side taker, int price) {
        return totals(taker).sizes.reaches(taker.cost(price) + 1);
    }

    boolean any(Side taker) {
        return totals(taker).claims > 0;
    }

    long unclaimed(Side taker, int price, long displayed) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        return totals.gone.reaches(cost) ? 0 : Math.max(0, displayed - totals.sizes.at(cost));
    }

    private void endAt(Claim claim, long venueMicros) {
        claim.untilMicros = venueMicros;
        ending.add(claim);
    }

    private Totals totals(Side taker) {
        return taker == Side.BUY ? buys : sells;
    }
}
