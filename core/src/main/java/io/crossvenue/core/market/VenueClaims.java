package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The {@link Claims} on one venue's book, indexed by owner, by price and by the time at which they run out. */
final class VenueClaims {
    static final long UNTIL_RESOLVED = Long.MAX_VALUE;
    /** As a size: all that there is, at this price and at every better one. */
    static final long ALL = Long.MAX_VALUE / 4;

    static final String NOBODY = "";

    private final Map<String, List<Claim>> byOwner = new HashMap<>();
    private final NavigableSet<Claim> byEnd = new TreeSet<>(
            Comparator.<Claim>comparingLong(claim -> claim.untilMicros).thenComparingLong(claim -> claim.number));
    private final Totals buys = new Totals();
    private final Totals sells = new Totals();
    private long added;

    private record Claim(long number, String owner, Side taker, int price, long size, long untilMicros) {}

    /** One side's claims, by their price as a cost to the taker. */
    private static final class Totals {
        final Map<Long, Long> sizes = new HashMap<>();
        /** How many claims on {@link #ALL} there are. */
        final NavigableMap<Long, Long> gone = new TreeMap<>();

        int claims;
    }

    void add(String owner, Side taker, int price, long size, long untilMicros) {
        Claim claim = new Claim(added++, owner, taker, price, size, untilMicros);
        if (!owner.equals(NOBODY)) {
            byOwner.computeIfAbsent(owner, first -> new ArrayList<>(2)).add(claim);
        }
        byEnd.add(claim);
        count(claim, 1);
    }

    void release(String owner) {
        List<Claim> claims = byOwner.remove(owner);
        if (claims != null) {
            claims.forEach(this::drop);
        }
    }

    void resolve(String owner, long venueMicros) {
        List<Claim> claims = byOwner.remove(owner);
        if (claims != null) {
            for (Claim claim : claims) {
                drop(claim);
                long until = claim.untilMicros == UNTIL_RESOLVED ? venueMicros : claim.untilMicros;
                add(owner, claim.taker, claim.price, claim.size, until);
            }
        }
    }

    void expire(long caughtUpMicros) {
        while (!byEnd.isEmpty() && byEnd.first().untilMicros <= caughtUpMicros) {
            Claim claim = byEnd.first();
            drop(claim);
            byOwner.computeIfPresent(
                    claim.owner, (owner, claims) -> claims.remove(claim) && claims.isEmpty() ? null : claims);
        }
    }

    boolean any(Side taker) {
        return totals(taker).claims > 0;
    }

    long unclaimed(Side taker, int price, long displayed) {
        Totals totals = totals(taker);
        if (totals.claims == 0) {
            return displayed;
        }
        long cost = taker.cost(price);
        return totals.gone.ceilingKey(cost) != null ? 0 : Math.max(0, displayed - totals.sizes.getOrDefault(cost, 0L));
    }

    private void drop(Claim claim) {
        byEnd.remove(claim);
        count(claim, -1);
    }

    private void count(Claim claim, int sign) {
        Totals totals = totals(claim.taker);
        totals.claims += sign;
        long change = claim.size == ALL ? sign : sign * claim.size;
        if (change != 0) {
            (claim.size == ALL ? totals.gone : totals.sizes)
                    .merge(claim.taker.cost(claim.price), change, (old, more) -> old + more == 0 ? null : old + more);
        }
    }

    private Totals totals(Side taker) {
        return taker == Side.BUY ? buys : sells;
    }
}
