package io.crossvenue.core.market;

import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Side;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The desk's part in one venue's book of a contract: its open children, and its claims on other firms' size. All prices
 * are of YES. Planning asks six of these for each order, and most of its cost is cache misses, so the usual answers
 * come from this object's own fields.
 */
public final class OwnBook {
    private static final int NO_BID = 0;
    private static final int NO_ASK = Dollars.ONE;

    private final OwnOrders contract;
    private final String venue;
    /** By {@link #slot}. */
    private final @Nullable OwnLevels[] levels = new OwnLevels[4];

    private int restingBid = NO_BID;
    private int restingAsk = NO_ASK;
    private int takingBid = NO_BID;
    private int takingAsk = NO_ASK;

    /** Null while there are none. */
    private @Nullable Claims claims;

    OwnBook(OwnOrders contract, String venue) {
        this.contract = contract;
        this.venue = venue;
    }

    public OwnOrders contract() {
        return contract;
    }

    String venue() {
        return venue;
    }

    /** @param size what may yet fill of it, if it rests on the book */
    void add(Own own, long size) {
        int slot = slot(own.side(), own.resting());
        OwnLevels known = levels[slot];
        if (known == null) {
            known = new OwnLevels(own.side());
            levels[slot] = known;
        }
        known.put(own, size);
        noteBoldest(own, known.boldestPrice());
    }

    void remove(Own own) {
        int slot = slot(own.side(), own.resting());
        OwnLevels known = levels[slot];
        if (known == null) {
            return;
        }
        known.remove(own);
        if (known.isEmpty()) {
            levels[slot] = null;
            noteBoldest(own, own.side() == Side.BUY ? NO_BID : NO_ASK);
        } else {
            noteBoldest(own, known.boldestPrice());
        }
    }

    /** Does nothing for a child that is not here. */
    public void resize(Own resting, long size) {
        OwnLevel level = restingAt(resting.side(), resting.price());
        if (level != null) {
            level.resize(resting, size);
        }
    }

    public @Nullable OwnLevel restingAt(Side maker, int price) {
        OwnLevels resting = meets(maker.opposite(), price) ? levels[slot(maker, true)] : null;
        return resting == null ? null : resting.at(price);
    }

    /** The {@link Book#bitOf bits} of the prices at which children rest. */
    public long restingPriceBits(Side maker) {
        OwnLevels resting = levels[slot(maker, true)];
        return resting == null ? 0 : resting.priceBits();
    }

    /** The levels of resting children that a taker with this price would meet, the first one first. */
    public List<OwnLevel> inTheWay(Side taker, int price) {
        OwnLevels resting = levels[slot(taker.opposite(), true)];
        return resting == null ? List.of() : resting.through(price);
    }

    /** Whether a taker with this price would meet a resting child. */
    public boolean meets(Side taker, int price) {
        return taker == Side.BUY
                ? restingAsk != NO_ASK && price >= restingAsk
                : restingBid != NO_BID && price <= restingBid;
    }

    /** The furthest price that a taker may have without meeting a child that rests here. */
    public int takingReach(Side taker) {
        return taker == Side.BUY ? restingAsk - 1 : restingBid + 1;
    }

    /** The furthest price at which this side may rest, out of the way of takers that are coming here. */
    public int reachClearOfTakers(Side side) {
        return side == Side.BUY ? takingAsk - 1 : takingBid + 1;
    }

    /** What a displayed level holds besides the desk's own children. */
    public long othersSize(Side maker, int price, long displayed) {
        OwnLevel level = restingAt(maker, price);
        return level == null ? displayed : Math.max(0, displayed - level.total());
    }

    /** Size that {@code owner} will take or has taken, of a book that shows so much through that price. */
    public void claim(String owner, Side taker, int price, long size, long shown) {
        claims().claim(owner, taker, price, size, shown);
    }

    /** Whether the feed may be ahead of the reports, so that size which the desk has taken is both gone and claimed. */
    public boolean mayCountTwice(Side taker, Ladder ladder) {
        return claims != null && claims.shrunk(taker, ladder);
    }

    /** The owner took nothing, and learned nothing of the book. */
    public void release(String owner) {
        if (claims != null) {
            claims.release(owner);
        }
    }

    /** The owner has met the book. Its claims last until the feed has caught up with that moment. */
    public void resolve(String owner, long venueMicros) {
        if (claims != null) {
            claims.resolve(owner, venueMicros);
        }
    }

    /** At that moment there was nothing left for a taker at this price or better, whatever the feed still shows. */
    public void markGone(Side taker, int price, long venueMicros) {
        claims().markGone(taker, price, venueMicros);
    }

    /** A resting child that has ended stays on the feed for a while, where it must not pass for another firm's. */
    public void markWithdrawn(Side maker, int price, long size, long venueMicros) {
        claims().markTaken(maker.opposite(), price, size, venueMicros);
    }

    /** Drops the claims that the feed has caught up with. */
    public void expireClaims(VenueBooks feed) {
        if (claims != null) {
            claims.expire(feed.caughtUpMicros());
            claims = claims.any(Side.BUY) || claims.any(Side.SELL) ? claims : null;
        }
    }

    /** Whether any claim hides size from a taker on this side. */
    public boolean hasClaims(Side taker) {
        return claims != null && claims.any(taker);
    }

    /** Whether any is at a bolder price than this. */
    public boolean hasClaimsPast(Side taker, int price) {
        return claims != null && claims.anyBolder(taker, price);
    }

    /** What the claims leave of a level's size. */
    public long unclaimed(Side taker, int price, long size) {
        return claims == null ? size : claims.unclaimed(taker, price, size);
    }

    /** What is left of a displayed level for a taker: neither the desk's own nor claimed. */
    public long freeSize(Side taker, int price, long displayed) {
        return unclaimed(taker, price, othersSize(taker.opposite(), price, displayed));
    }

    private Claims claims() {
        if (claims == null) {
            claims = new Claims();
        }
        return claims;
    }

    private void noteBoldest(Own changed, int price) {
        if (changed.resting() && changed.side() == Side.BUY) {
            restingBid = price;
        } else if (changed.resting()) {
            restingAsk = price;
        } else if (changed.side() == Side.BUY) {
            takingBid = price;
        } else {
            takingAsk = price;
        }
    }

    private static int slot(Side side, boolean resting) {
        return (side == Side.BUY ? 0 : 1) + (resting ? 0 : 2);
    }
}
