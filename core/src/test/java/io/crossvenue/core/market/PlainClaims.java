package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * {@link Claims} as plain lists, which referee its indexes.
 */
final class PlainClaims {
    private static final long UNTIL_RESOLVED = Long.MAX_VALUE;
    private static final long ALL = Long.MAX_VALUE / 4;

    private final Map<String, List<Claim>> byVenue = new HashMap<>();

    /** Size that {@code owner} will take or has taken. One of {@link #ALL} covers every better price too. */
    private record Claim(String owner, Side taker, int price, long size, long untilMicros) {}

    void claim(String venue, String owner, Side taker, int price, long size) {
        on(venue).add(new Claim(owner, taker, price, size, UNTIL_RESOLVED));
    }

    /** The owner took nothing, and learned nothing of the book. */
    void release(String venue, String owner) {
        on(venue).removeIf(claim -> claim.untilMicros == UNTIL_RESOLVED && claim.owner.equals(owner));
    }

    /** The owner has met the book. Its claims last until the feed has caught up with that moment. */
    void resolve(String venue, String owner, long venueMicros) {
        on(venue)
                .replaceAll(claim -> claim.untilMicros == UNTIL_RESOLVED && claim.owner.equals(owner)
                        ? new Claim(owner, claim.taker, claim.price, claim.size, venueMicros)
                        : claim);
    }

    /** At that moment there was nothing left for a taker at this price or better, whatever the feed still shows. */
    void markGone(String venue, Side taker, int price, long venueMicros) {
        on(venue).add(new Claim("", taker, price, ALL, venueMicros));
    }

    /** A resting child that has ended stays on the feed for a while, where it must not pass for another firm's. */
    void markWithdrawn(String venue, Side maker, int price, long size, long venueMicros) {
        on(venue).add(new Claim("", maker.opposite(), price, size, venueMicros));
    }

    /** Drops the claims that the feed has caught up with. */
    void expire(Book book) {
        long caughtUp = book.feed().caughtUpMicros();
        on(book.venue()).removeIf(claim -> claim.untilMicros <= caughtUp);
    }

    /** Whether any claim still hides size from a taker on this side. */
    boolean pending(Book book, Side taker) {
        expire(book);
        return on(book.venue()).stream().anyMatch(claim -> claim.taker == taker);
    }

    /** What is left of a displayed level. */
    long unclaimed(String venue, Side taker, int price, long displayed) {
        for (Claim claim : on(venue)) {
            boolean covers = claim.size == ALL ? taker.cost(price) <= taker.cost(claim.price) : price == claim.price;
            if (claim.taker == taker && covers && (displayed -= claim.size) <= 0) {
                return 0;
            }
        }
        return displayed;
    }

    private List<Claim> on(String venue) {
        return byVenue.computeIfAbsent(venue, name -> new ArrayList<>());
    }
}
