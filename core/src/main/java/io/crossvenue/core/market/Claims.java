package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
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

    private static final Comparator<Claim> FIRST_DOUBTED =
            Comparator.<Claim>comparingLong(claim -> claim.doubtedFromMicros).thenComparingLong(claim -> claim.number);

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
        /** The same, but the child's price also reaches better size that may be there, which it would take instead. */
        SPARE,
        /** It hides its size, which a child has taken. */
        TAKEN,
        /** It hides its size, for an order that cannot send its child yet and may never. */
        HELD,
        /** It hides its size, which was a resting child's of the desk. */
        LEFT,
        /** It hides all that there is, at its price and at every better one. */
        ALL,
        /** It hides nothing. A new resting child of this size counts as the desk's own, and may not be on the feed yet. */
        JOINING,
        /** The same for size that the desk is withdrawing, which may be off the feed already. */
        LEAVING,
        /** The same for size that may have {@link MissingChildren left unreported}. */
        MISSING,
        /** It gives back to takers the size of a resting child that has long gone unacknowledged. */
        UNHEARD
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

        /** Its child may have traded at a better price, so its size may be there after all. */
        boolean overtaking;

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
        final PriceTotals spares = new PriceTotals();
        final PriceTotals doubtedSpares = new PriceTotals();
        final PriceTotals overtaking = new PriceTotals();
        final PriceTotals overtakingAndDoubted = new PriceTotals();

        /** The most that other firms can have had at a price when the feed last told of it. */
        final Map<Long, Long> othersBefore = new HashMap<>(0);

        final PriceTotals joining = new PriceTotals();
        final PriceTotals leaving = new PriceTotals();
        final PriceTotals unheard = new PriceTotals();

        /** How many claims there are on all the size. */
        final PriceTotals gone = new PriceTotals();

        /** The size that yields to earlier orders, in all and by the order that holds it. */
        final PriceTotals yielding = new PriceTotals();

        final Map<Long, NavigableMap<Long, Long>> yieldingByOrder = new HashMap<>(0);
        int claims;

        /** Those in doubt, the oldest doubt first. */
        final NavigableSet<Claim> doubts = new TreeSet<>(FIRST_DOUBTED);
    }

    /** A claim that lasts until its owner is released, or is given a time by {@link #arrives}. */
    void claim(String owner, Kind kind, Side taker, int price, long size) {
        Claim claim = new Claim(totals(taker), ++made, kind, taker.cost(price), size);
        claim.earlier = byOwner.put(owner, claim);
        count(claim, 1);
    }

    /**
     * Notes the most that other firms can have at a price. That holds until the feed next tells of the level, because
     * a claim that comes into doubt meanwhile cannot have changed it.
     */
    void boundOthers(Side taker, int price, long others) {
        totals(taker).othersBefore.put(taker.cost(price), Math.max(0, othersAtMost(taker, price, others)));
    }

    /** Whether the level has grown by just the desk's new children, to just what other firms had besides. */
    boolean onlyJoined(Side taker, int price, long growth, long others) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        Long before = totals.othersBefore.get(cost);
        return growth > 0
                && growth == totals.joining.at(cost)
                && before != null
                && before == others - totals.left.at(cost);
    }

    void forgetOthers(Side taker, int price) {
        totals(taker).othersBefore.remove(taker.cost(price));
    }

    /**
     * The most that other firms can have at a price. No order waits for size that the feed has never
     * shown. A child that may have traded may also have left its {@link Kind#SPARE spare} size.
     *
     * @param others the displayed size less the desk's own, which is negative if the feed does not show all of that
     */
    long othersAtMost(Side taker, int price, long others) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        long surely = others - totals.left.at(cost);
        long doubted = totals.doubtedSizes.at(cost);
        Long before = doubted == 0 || surely < 0 ? null : totals.othersBefore.get(cost);
        return before == null
                ? surely + doubted
                : Math.max(surely, Math.min(surely + doubted, before + totals.doubtedSpares.at(cost)));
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

    /** Puts in doubt the claims beyond this price of the children that could have arrived by then. */
    void doubtOvertakers(Side taker, int price, long venueMicros) {
        List<Claim> beyond = timed.stream()
                .filter(claim -> (claim.kind == Kind.AIMED || claim.kind == Kind.SPARE)
                        && claim.totals.equals(totals(taker))
                        && !claim.overtaking)
                .filter(claim -> claim.cost > taker.cost(price) && claim.doubtedFromMicros <= venueMicros)
                .toList();
        for (Claim claim : beyond) {
            count(claim, -1);
            claim.overtaking = true;
            count(claim, 1);
        }
    }

    /** When the owner should meet the book, or null if that is not known. */
    @Nullable
    Moment arrival(String owner) {
        Claim claim = byOwner.get(owner);
        return claim == null || claim.untilMicros == NEVER
                ? null
                : new Moment(claim.doubtedFromMicros, claim.untilMicros);
    }

    boolean stands(String owner) {
        Claim newest = byOwner.get(owner);
        return newest != null && !newest.ended;
    }

    /** The owner has gone, and its claims run out by themselves: as they were timed, or else at that moment. */
    void disown(String owner, Moment atLatest) {
        if (arrival(owner) == null) {
            arrives(owner, atLatest);
        }
        byOwner.remove(owner);
    }

    void release(String owner) {
        for (Claim claim = byOwner.remove(owner); claim != null; claim = claim.earlier) {
            if (!claim.ended) {
                claim.ended = true;
                count(claim, -1);
            }
        }
    }

    /** How much of what the feed shows has left the desk's resting children. */
    long left(Side taker, int price) {
        return totals(taker).left.at(taker.cost(price));
    }

    /** Whether the feed shows the desk's resting children at this price as they are. */
    boolean showsOwn(Side taker, int price) {
        return left(taker, price) == 0 && showsAtLeastOwn(taker, price);
    }

    /** The same, except that it may also show size that has left them. */
    boolean showsAtLeastOwn(Side taker, int price) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        return totals.joining.at(cost) == 0 && totals.leaving.at(cost) == 0;
    }

    /** Ends the claims that the feed has passed, and puts in doubt those whose effect it may show. */
    void expire(long caughtUpMicros) {
        while (!timed.isEmpty() && timed.first().changesAtMicros() <= caughtUpMicros) {
            Claim claim = timed.first();
            count(claim, -1);
            claim.doubted = true;
            claim.doubtedFromMicros =
                    claim.doubtedFromMicros == Long.MIN_VALUE ? caughtUpMicros : claim.doubtedFromMicros;
            claim.ended = claim.untilMicros <= caughtUpMicros;
            if (!claim.ended) {
                count(claim, 1);
            }
        }
    }

    boolean any(Side taker) {
        return totals(taker).claims > 0;
    }

    /** Since when the oldest doubt has stood, or {@link #NEVER}. */
    long doubtedSinceMicros(Side taker) {
        NavigableSet<Claim> doubts = totals(taker).doubts;
        return doubts.isEmpty() ? NEVER : doubts.first().doubtedFromMicros;
    }

    long unclaimed(Side taker, int price, long displayed) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        return totals.gone.reaches(cost) ? 0 : Math.max(0, displayed - totals.sizes.at(cost));
    }

    /** What the claims leave of the size that other firms were last seen to have. It is 0 or less if that is not known. */
    long unclaimedAsLastSeen(Side taker, int price) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        return totals.othersBefore.getOrDefault(cost, 0L) - totals.sizes.at(cost) + totals.left.at(cost);
    }

    long spare(Side taker, int price) {
        return totals(taker).spares.at(taker.cost(price));
    }

    long unheard(Side taker, int price) {
        return totals(taker).unheard.at(taker.cost(price));
    }

    long held(Side taker, int price) {
        return totals(taker).held.at(taker.cost(price));
    }

    /**
     * What is left if every doubt turns out in a taker's favour.
     *
     * @param others the displayed size less the desk's own, which may be negative
     */
    long unclaimedAtMost(Side taker, int price, long others) {
        Totals totals = totals(taker);
        long cost = taker.cost(price);
        long firm = totals.sizes.at(cost) - totals.left.at(cost) - totals.overtaking.at(cost);
        long most = Math.min(
                othersAtMost(taker, price, others) - firm,
                others
                        - totals.left.at(cost)
                        + totals.doubtedSizes.at(cost)
                        - totals.overtakingAndDoubted.at(cost)
                        - firm);
        return totals.gone.reaches(cost) ? 0 : Math.max(0, most);
    }

    /** Adds the claim to every index, or with a sign of -1 takes it out. It may change only while it is out. */
    private void count(Claim claim, int sign) {
        Totals totals = claim.totals;
        long size = sign * claim.size;
        totals.claims += sign;
        if (claim.doubted || claim.overtaking) {
            index(totals.doubts, claim, sign);
            totals.doubtedSizes.add(claim.cost, claim.doubted ? size : 0);
            totals.overtaking.add(claim.cost, claim.overtaking ? size : 0);
            totals.overtakingAndDoubted.add(claim.cost, claim.doubted && claim.overtaking ? size : 0);
        }
        switch (claim.kind) {
            case JOINING -> totals.joining.add(claim.cost, size);
            case LEAVING -> totals.leaving.add(claim.cost, size);
            case MISSING -> {}
            case UNHEARD -> totals.unheard.add(claim.cost, size);
            case ALL -> totals.gone.add(claim.cost, sign);
            case AIMED, TAKEN -> totals.sizes.add(claim.cost, size);
            case SPARE -> {
                totals.sizes.add(claim.cost, size);
                totals.spares.add(claim.cost, size);
                totals.doubtedSpares.add(claim.cost, claim.doubted ? size : 0);
            }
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
        if (claim.changesAtMicros() != NEVER) {
            index(timed, claim, sign);
        }
    }

    private static void index(NavigableSet<Claim> claims, Claim claim, int sign) {
        if (sign > 0) {
            claims.add(claim);
        } else {
            claims.remove(claim);
        }
    }

    private Totals totals(Side taker) {
        return taker == Side.BUY ? buys : sells;
    }
}
