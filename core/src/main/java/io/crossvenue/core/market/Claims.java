package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Size on one book that the feed still shows, but that is not there to be had: children are aimed at it, or found it
 * gone. Some of that is certain, and some is in doubt. All prices are of YES, and all times are on the venue's clock.
 */
final class Claims {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long ALWAYS = Long.MIN_VALUE;
    private static final Comparator<Claim> FIRST_TO_END = Comparator.comparingLong(claim -> claim.untilMicros);

    /** Each owner's newest claim, until the owner is released. */
    private final Map<String, Claim> byOwner = new HashMap<>(4);

    private final PriorityQueue<Claim> ending = new PriorityQueue<>(4, FIRST_TO_END);
    private final Totals buys = new Totals();
    private final Totals sells = new Totals();

    private enum Kind {
        /** It hides its size. */
        SIZE,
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
        final Kind kind;
        final long cost;
        final long size;

        /** Orders with a later priority doubt it. */
        final @Nullable ClaimPriority priority;

        /** Every order doubts it once the feed has reached this time, since the feed may then show its effect. */
        long doubtedFromMicros;

        /** Orders with lower numbers may take its size. */
        long yieldsBelow = ALWAYS;

        long untilMicros = NEVER;
        boolean ended;

        /** The same owner's claim before this one. */
        @Nullable
        Claim earlier;

        Claim(
                Totals totals,
                Kind kind,
                long cost,
                long size,
                @Nullable ClaimPriority priority,
                long doubtedFromMicros) {
            this.totals = totals;
            this.kind = kind;
            this.cost = cost;
            this.size = size;
            this.priority = priority;
            this.doubtedFromMicros = doubtedFromMicros;
            count(1);
            if (mayBeDoubted()) {
                totals.doubtable.add(this);
            }
        }

        boolean mayBeDoubted() {
            return priority != null || doubtedFromMicros != NEVER;
        }

        boolean doubtedBy(ClaimPriority asker, long caughtUpMicros) {
            return caughtUpMicros >= doubtedFromMicros || (priority != null && asker.follows(priority));
        }

        void end() {
            if (!ended) {
                ended = true;
                count(-1);
                totals.doubtable.remove(this);
                totals.yielding.remove(this);
            }
        }

        private void count(int sign) {
            totals.claims += sign;
            if (kind == Kind.UNSHOWN) {
                totals.unshown.add(cost, sign);
            } else if (kind == Kind.ALL) {
                totals.gone.add(cost, sign);
                if (!mayBeDoubted()) {
                    totals.surelyGone.add(cost, sign);
                }
            } else {
                totals.sizes.add(cost, sign * size);
                if (kind != Kind.SIZE) {
                    (kind == Kind.HELD ? totals.held : totals.left).add(cost, sign * size);
                }
            }
        }
    }

    /** One side's claims, by their price as a cost to the taker. */
    private static final class Totals {
        final PriceTotals sizes = new PriceTotals();
        /** The part of the sizes that is {@link Kind#HELD}. */
        final PriceTotals held = new PriceTotals();
        /** And the part that is {@link Kind#LEFT}. */
        final PriceTotals left = new PriceTotals();
        /** How many are {@link Kind#UNSHOWN}. */
        final PriceTotals unshown = new PriceTotals();
        /** How many claims there are on all the size. */
        final PriceTotals gone = new PriceTotals();

        final PriceTotals surelyGone = new PriceTotals();
        final Set<Claim> doubtable = new LinkedHashSet<>(4);
        final Set<Claim> yielding = new LinkedHashSet<>(0);

        int claims;
    }

    void claim(String owner, @Nullable ClaimPriority priority, Side taker, int price, long size) {
        Kind kind = priority == null ? Kind.HELD : Kind.SIZE;
        own(owner, new Claim(totals(taker), kind, taker.cost(price), size, priority, NEVER));
    }

    void markUnshown(String owner, Side taker, int price, long size) {
        own(owner, new Claim(totals(taker), Kind.UNSHOWN, taker.cost(price), size, null, ALWAYS));
    }

    void yieldToEarlier(String owner, long order) {
        for (Claim claim = byOwner.get(owner); claim != null; claim = claim.earlier) {
            claim.yieldsBelow = order;
            claim.totals.yielding.add(claim);
        }
    }

    long yieldedTo(long order, Side taker, int price) {
        long size = 0;
        for (Claim claim : totals(taker).yielding) {
            size += claim.cost == taker.cost(price) && order < claim.yieldsBelow ? claim.size : 0;
        }
        return size;
    }

    /** A later call replaces the end that an earlier one gave. */
    void arrives(String owner, long fromMicros, long byMicros) {
        for (Claim claim = byOwner.get(owner); claim != null; claim = claim.earlier) {
            if (!claim.ended) {
                claim.doubtedFromMicros = Math.min(claim.doubtedFromMicros, fromMicros);
                claim.totals.doubtable.add(claim);
                endAt(claim, byMicros);
            }
        }
    }

    /** Returns whether any of them still stood. */
    boolean release(String owner) {
        boolean stood = false;
        for (Claim claim = byOwner.remove(owner); claim != null; claim = claim.earlier) {
            stood |= !claim.ended;
            claim.end();
        }
        return stood;
    }

    void markGone(Side taker, int price, Moment when) {
        mark(taker, Kind.ALL, price, 0, when);
    }

    void markTaken(Side taker, int price, long size, Moment when) {
        mark(taker, Kind.SIZE, price, size, when);
    }

    void markLeft(Side taker, int price, long size, Moment when) {
        mark(taker, Kind.LEFT, price, size, when);
    }

    /** How much of what the feed shows has left the desk's resting children. */
    long left(Side taker, int price) {
        return totals(taker).left.at(taker.cost(price));
    }

    /** Whether the feed shows the desk's resting children at this price as they are. */
    boolean showsOwn(Side taker, int price) {
        return left(taker, price) == 0 && totals(taker).unshown.at(taker.cost(price)) == 0;
    }

    void expire(long caughtUpMicros) {
        while (!ending.isEmpty() && ending.element().untilMicros <= caughtUpMicros) {
            ending.remove().end();
        }
    }

    boolean any(Side taker) {
        return totals(taker).claims > 0;
    }

    boolean anyDoubtable(Side taker) {
        return !totals(taker).doubtable.isEmpty();
    }

    long unclaimed(Side taker, int price, long displayed) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        return totals.gone.reaches(cost) ? 0 : Math.max(0, displayed - totals.sizes.at(cost));
    }

    /** How much is claimed without a priority. */
    long held(Side taker, int price) {
        return totals(taker).held.at(taker.cost(price));
    }

    /**
     * What is left if every doubt turns out in the asker's favour.
     *
     * @param others the displayed size less the desk's own, which may be negative
     */
    long unclaimedAtMost(ClaimPriority asker, Side taker, int price, long others, long caughtUpMicros) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        if (totals.surelyGone.reaches(cost)) {
            return 0;
        }
        long size = others - totals.sizes.at(cost);
        for (Claim claim : totals.doubtable) {
            size += claim.cost == cost && claim.doubtedBy(asker, caughtUpMicros) ? claim.size : 0;
        }
        return Math.max(0, size);
    }

    private void own(String owner, Claim claim) {
        claim.earlier = byOwner.put(owner, claim);
    }

    private void mark(Side taker, Kind kind, int price, long size, Moment when) {
        endAt(
                new Claim(totals(taker), kind, taker.cost(price), size, null, when.exact() ? NEVER : ALWAYS),
                when.venueMicros());
    }

    private void endAt(Claim claim, long venueMicros) {
        if (claim.untilMicros != NEVER) {
            ending.remove(claim);
        }
        claim.untilMicros = venueMicros;
        ending.add(claim);
    }

    private Totals totals(Side taker) {
        return taker == Side.BUY ? buys : sells;
    }
}
