package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.Map;

/**
 * Size on one contract that the feeds still show, but that is not there to be had: children are aimed at it, or found it
 * gone. All prices are of YES.
 */
public final class Claims {
    private final Map<String, VenueClaims> byVenue = new HashMap<>();

    /** Size that {@code owner} will take or has taken. */
    public void claim(String venue, String owner, Side taker, int price, long size) {
        on(venue).add(owner, taker, price, size, VenueClaims.UNTIL_RESOLVED);
    }

    /** The owner took nothing, and learned nothing of the book. */
    public void release(String venue, String owner) {
        on(venue).release(owner);
    }

    /** The owner has met the book. Its claims last until the feed has caught up with that moment. */
    public void resolve(String venue, String owner, long venueMicros) {
        on(venue).resolve(owner, venueMicros);
    }

    /** At that moment there was nothing left for a taker at this price or better, whatever the feed still shows. */
    public void markGone(String venue, Side taker, int price, long venueMicros) {
        on(venue).add(VenueClaims.NOBODY, taker, price, VenueClaims.ALL, venueMicros);
    }

    /** A resting child that has ended stays on the feed for a while, where it must not pass for another firm's. */
    public void markWithdrawn(String venue, Side maker, int price, long size, long venueMicros) {
        on(venue).add(VenueClaims.NOBODY, maker.opposite(), price, size, venueMicros);
    }

    /** Drops the claims that the feed has caught up with. */
    public void expire(Book book) {
        on(book.venue()).expire(book.feed().caughtUpMicros());
    }

    /** Whether any claim still hides size from a taker on this side. */
    public boolean pending(Book book, Side taker) {
        expire(book);
        return on(book.venue()).any(taker);
    }

    /** What is left of a displayed level. */
    public long unclaimed(String venue, Side taker, int price, long displayed) {
        return on(venue).unclaimed(taker, price, displayed);
    }

    private VenueClaims on(String venue) {
        return byVenue.computeIfAbsent(venue, name -> new VenueClaims());
    }
}
