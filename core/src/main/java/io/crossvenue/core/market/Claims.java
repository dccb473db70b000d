package io.crossvenue.core.market;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the desk has in play on one contract, which the feeds do not show or show as anyone's: size that children are
 * aimed at, levels found gone, and the desk's own open children. All prices are of YES.
 */
public final class Claims {
    private static final long UNTIL_RESOLVED = Long.MAX_VALUE;
    private static final long ALL = Long.MAX_VALUE / 4;

    private final Map<String, OnVenue> byVenue = new HashMap<>();

    /** One of the desk's open children. */
    public record Own(String childId, Side side, int price, boolean resting) {}

    /** Size that {@code owner} will take or has taken. One of {@link #ALL} covers every better price too. */
    private record Claim(String owner, Side taker, int price, long size, long untilMicros) {}

    private static final class OnVenue {
        final List<Claim> claims = new ArrayList<>();
        final List<Own> own = new ArrayList<>();
    }

    public void claim(String venue, String owner, Side taker, int price, long size) {
        on(venue).claims.add(new Claim(owner, taker, price, size, UNTIL_RESOLVED));
    }

    /** The owner took nothing, and learned nothing of the book. */
    public void release(String venue, String owner) {
        on(venue).claims.removeIf(claim -> claim.owner.equals(owner));
    }

    /** The owner has met the book. Its claims last until the feed has caught up with that moment. */
    public void resolve(String venue, String owner, long venueMicros) {
        on(venue)
                .claims
                .replaceAll(claim -> claim.untilMicros == UNTIL_RESOLVED && claim.owner.equals(owner)
                        ? new Claim(owner, claim.taker, claim.price, claim.size, venueMicros)
                        : claim);
    }

    /** At that moment there was nothing left for a taker at this price or better, whatever the feed still shows. */
    public void markGone(String venue, Side taker, int price, long venueMicros) {
        on(venue).claims.add(new Claim("", taker, price, ALL, venueMicros));
    }

    public void opened(String venue, Own child) {
        on(venue).own.add(child);
    }

    /** A resting child that has ended stays on the feed for a while, where it must not pass for another firm's. */
    public void ended(String venue, Own child, long sizeShown, long venueMicros) {
        on(venue).own.remove(child);
        if (child.resting && sizeShown > 0) {
            on(venue).claims.add(new Claim("", child.side.opposite(), child.price, sizeShown, venueMicros));
        }
    }

    public List<Own> own(String venue) {
        return on(venue).own;
    }

    /**
     * The furthest price that a child on this side may have without meeting one of ours. One that rests must also keep
     * clear of immediate children still on their way.
     */
    public int reach(String venue, Side side, boolean resting) {
        long reach = side.cost(side == Side.BUY ? Dollars.ONE - 1 : 1);
        for (Own other : on(venue).own) {
            if (other.side != side && (other.resting || resting)) {
                reach = Math.min(reach, side.cost(other.price) - 1);
            }
        }
        return (int) side.cost(reach);
    }

    /** Drops the claims that the feed has caught up with. */
    public void expire(Book book) {
        long caughtUp = book.feed().caughtUpMicros();
        on(book.feed().venue()).claims.removeIf(claim -> claim.untilMicros <= caughtUp);
    }

    /** Whether any claim still hides size from a taker on this side. */
    public boolean pending(Book book, Side taker) {
        expire(book);
        return on(book.feed().venue()).claims.stream().anyMatch(claim -> claim.taker == taker);
    }

    /** What is left of a displayed level. */
    public long unclaimed(String venue, Side taker, int price, long displayed) {
        for (Claim claim : on(venue).claims) {
            boolean covers = claim.size == ALL ? taker.cost(price) <= taker.cost(claim.price) : price == claim.price;
            if (claim.taker == taker && covers && (displayed -= claim.size) <= 0) {
                return 0;
            }
        }
        return displayed;
    }

    private OnVenue on(String venue) {
        return byVenue.computeIfAbsent(venue, name -> new OnVenue());
    }
}
