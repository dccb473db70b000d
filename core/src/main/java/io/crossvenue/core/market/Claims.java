package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Size on one book that the feed still shows, but that is not there to be had: children are aimed at it, or found it
 * gone. A claim is firm until the feed reaches the first time at which it could show the claim's effect. It is then in
 * doubt, since its size may be subtracted twice, and it ends when the feed must show that effect. All prices are of
 * YES, and all times are on the venue's clock.
 */
final class Claims {
    static final long NEVER = Long.MAX_VALUE;

    private static final Comparator<Claim> FIRST_TO_CHANGE =
            Comparator.comparingLong(Claim::changesAtMicros).thenComparingLong(claim -> claim.number);

    /** Each owner's newest claim, until the owner is released. */
    private final Map<String, Claim> byOwner = new HashMap<>(4);

    /** Those that the feed's progress will put in doubt, or end. */
    private final NavigableSet<Claim> timed = new TreeSet<>(FIRST_TO_CHANGE);

    private final Totals buys = new Totals();
    private final Totals sells = new Totals();
    private long made;

    enum Kind {
        /** It hides its size, which a child is aimed at. */
        AIMED,
        /** It hides its size, which a child has taken. */
        TAKEN,
        /** It hides its size, for an order that cannot send its child yet and may never. */
        HELD,
        /** It hides its size, which was a resting child's of the desk. */
        LEFT,
        /** It hides all that there is, at its price and at every better one. */
        ALL,
        /** It hides nothing. A resting child of this size counts as the desk's own, and may not be on the feed. */
        UNSHOWN
    }

    private static final class Claim {
        final Totals totals;
        final long number;
        final Kind kind;
        final long cost;
        final long size;
        long doubtedFromMicros = NEVER;
        long untilMicros = NEVER;

        /** Orders with lower numbers may take its size. */
        long yieldsBelow;

        boolean doubted;
        boolean ended;

        /** The same owner's claim before this one. */
        @Nullable
        Claim earlier;

        Claim(Totals totals, long number, Kind kind, long cost, long size) {
            this.totals = totals;
            this.number = number;
            this.kind = kind;
            this.cost = cost;
            this.size = size;
        }

        long changesAtMicros() {
            return doubted ? untilMicros : Math.min(doubtedFromMicros, untilMicros);
        }
    }

    /** One side's claims, by their price as a cost to the taker. */
    private static final class Totals {
        final PriceTotals sizes = new PriceTotals();
        /** The part of the sizes that is {@link Kind#HELD}. */
        final PriceTotals held = new PriceTotals();

        /** And the part that is {@link Kind#LEFT}. */
        final PriceTotals left = new PriceTotals();

        final PriceTotals doubtedSizes = new PriceTotals();

        /** How many are {@link Kind#UNSHOWN}. */
        final PriceTotals unshown = new PriceTotals();

        /** How many claims there are on all the size. */
        final PriceTotals gone = new PriceTotals();

        final PriceTotals surelyGone = new PriceTotals();

        /** The size that yields to earlier orders, in all and by the order that holds it. */
        final PriceTotals yielding = new PriceTotals();

        final Map<Long, NavigableMap<Long, Long>> yieldingByOrder = new HashMap<>(0);
        int claims;
        int doubts;
    }

    /** A claim that lasts until its owner is released, or is given a time by {@link #arrives}. */
    void claim(String owner, Kind kind, Side taker, int price, long size) {
        Claim claim = new Claim(totals(taker), ++made, kind, taker.cost(price), size);
        claim.earlier = byOwner.put(owner, claim);
        count(claim, 1);
    }

    /** A claim for something that has happened, which lasts until the feed shows it. */
    void mark(Kind kind, Side taker, int price, long size, Moment when) {
        Claim claim = new Claim(totals(taker), ++made, kind, taker.cost(price), size);
        claim.doubtedFromMicros = when.earliestMicros();
        claim.untilMicros = when.venueMicros();
        count(claim, 1);
    }

    void yieldToEarlier(String owner, long order) {
        for (Claim claim = byOwner.get(owner); claim != null; claim = claim.earlier) {
            if (!claim.ended && claim.yieldsBelow != order) {
                count(claim, -1);
                claim.yieldsBelow = order;
                count(claim, 1);
            }
        }
    }

    long yieldedTo(long order, Side taker, int price) {
        Totals totals = totals(taker);
        long all = totals.yielding.at(taker.cost(price));
        NavigableMap<Long, Long> byOrder = all == 0 ? null : totals.yieldingByOrder.get(taker.cost(price));
        if (byOrder == null || order >= byOrder.lastKey()) {
            return 0;
        }
        // The oldest orders are the ones that are planned again, and they have few ahead of them.
        long ahead = 0;
        for (long size : byOrder.headMap(order, true).values()) {
            ahead += size;
        }
        return all - ahead;
    }

    /** A later call replaces the end that an earlier one gave, and can only bring the doubt forward. */
    void arrives(String owner, Moment when) {
        for (Claim claim = byOwner.get(owner); claim != null; claim = claim.earlier) {
            if (!claim.ended) {
                count(claim, -1);
                claim.doubtedFromMicros = Math.min(claim.doubtedFromMicros, when.earliestMicros());
                claim.untilMicros = when.venueMicros();
                count(claim, 1);
            }
        }
    }

    /** The first time at which the owner could have met the book, or {@link Long#MIN_VALUE} if that is not known. */
    long earliestArrivalMicros(String owner) {
        Claim claim = byOwner.get(owner);
        return claim == null || claim.doubtedFromMicros == NEVER ? Long.MIN_VALUE : claim.doubtedFromMicros;
    }

    /** Returns whether any of them still stood. */
    boolean release(String owner) {
        boolean stood = false;
        for (Claim claim = byOwner.remove(owner); claim != null; claim = claim.earlier) {
            if (!claim.ended) {
                stood = true;
                claim.ended = true;
                count(claim, -1);
            }
        }
        return stood;
    }

    /** How much of what the feed shows has left the desk's resting children. */
    long left(Side taker, int price) {
        return totals(taker).left.at(taker.cost(price));
    }

    /** Whether the feed shows the desk's resting children at this price as they are. */
    boolean showsOwn(Side taker, int price) {
        return left(taker, price) == 0 && totals(taker).unshown.at(taker.cost(price)) == 0;
    }

    /** Ends the claims that the feed has passed, and puts in doubt those whose effect it may show. */
    void expire(long caughtUpMicros) {
        while (!timed.isEmpty() && timed.first().changesAtMicros() <= caughtUpMicros) {
            Claim claim = timed.first();
            count(claim, -1);
            claim.doubted = true;
            claim.ended = claim.untilMicros <= caughtUpMicros;
            if (!claim.ended) {
                count(claim, 1);
            }
        }
    }

    boolean any(Side taker) {
        return totals(taker).claims > 0;
    }

    boolean anyInDoubt(Side taker) {
        return totals(taker).doubts > 0;
    }

    long unclaimed(Side taker, int price, long displayed) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        return totals.gone.reaches(cost) ? 0 : Math.max(0, displayed - totals.sizes.at(cost));
    }

    long held(Side taker, int price) {
        return totals(taker).held.at(taker.cost(price));
    }

    /**
     * What is left if every doubt turns out in a taker's favour.
     *
     * @param others the displayed size less the desk's own, which may be negative
     * @param fellShortAtMicros when the taker's last child here found too little, or {@link Long#MIN_VALUE}. A child that
     *     could have arrived by then may have overtaken it, and left the size that it was aimed at.
     */
    long unclaimedAtMost(Side taker, int price, long others, long fellShortAtMicros) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        if (totals.surelyGone.reaches(cost)) {
            return 0;
        }
        long size = others - totals.sizes.at(cost) + totals.doubtedSizes.at(cost);
        for (Claim claim : timed) {
            if (claim.changesAtMicros() > fellShortAtMicros) {
                break;
            }
            boolean here = claim.totals.equals(totals) && claim.cost == cost;
            size += here && claim.kind == Kind.AIMED && !claim.doubted ? claim.size : 0;
        }
        return Math.max(0, size);
    }

    /** Adds the claim to every index, or with a sign of -1 takes it out. It may change only while it is out. */
    private void count(Claim claim, int sign) {
        Totals totals = claim.totals;
        long size = sign * claim.size;
        totals.claims += sign;
        if (claim.doubted) {
            totals.doubts += sign;
            totals.doubtedSizes.add(claim.cost, size);
        }
        switch (claim.kind) {
            case UNSHOWN -> totals.unshown.add(claim.cost, sign);
            case ALL -> {
                totals.gone.add(claim.cost, sign);
                totals.surelyGone.add(claim.cost, claim.doubted ? 0 : sign);
            }
            case AIMED, TAKEN -> totals.sizes.add(claim.cost, size);
            case HELD, LEFT -> {
                totals.sizes.add(claim.cost, size);
                (claim.kind == Kind.HELD ? totals.held : totals.left).add(claim.cost, size);
            }
        }
        if (claim.yieldsBelow != 0) {
            totals.yielding.add(claim.cost, size);
            totals.yieldingByOrder
                    .computeIfAbsent(claim.cost, cost -> new TreeMap<>())
                    .merge(claim.yieldsBelow, size, (old, more) -> old + more == 0 ? null : old + more);
        }
        if (claim.changesAtMicros() != NEVER && sign > 0) {
            timed.add(claim);
        } else if (claim.changesAtMicros() != NEVER) {
            timed.remove(claim);
        }
    }

    private Totals totals(Side taker) {
        return taker == Side.BUY ? buys : sells;
    }
}
