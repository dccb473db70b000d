package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.List;

/** {@link Claims} as a plain list, which referees its indexes. */
final class PlainClaims {
    /** As a size, it covers every better price too. */
    static final long ALL = Long.MAX_VALUE / 4;

    private final List<Claim> claims = new ArrayList<>();
    private long caughtUpMicros;

    record Claim(String owner, Side taker, int price, long size, long doubtedFromMicros, long untilMicros) {
        static Claim past(Side taker, int price, long size, Moment when) {
            return new Claim("", taker, price, size, when.exact() ? Long.MAX_VALUE : 0, when.venueMicros());
        }
    }

    void add(Claim claim) {
        claims.add(claim);
    }

    void release(String owner) {
        claims.removeIf(claim -> claim.owner.equals(owner));
    }

    void caughtUp(long venueMicros) {
        caughtUpMicros = venueMicros;
        claims.removeIf(claim -> claim.untilMicros <= venueMicros);
    }

    boolean any(Side taker) {
        return claims.stream().anyMatch(claim -> claim.taker == taker);
    }

    /** What is left of a displayed level.*/
    long unclaimed(boolean withDoubts, Side taker, int price, long displayed) {
        for (Claim claim : claims) {
            boolean covers = claim.size == ALL ? taker.cost(price) <= taker.cost(claim.price) : price == claim.price;
            boolean doubted = withDoubts && caughtUpMicros >= claim.doubtedFromMicros;
            if (claim.taker == taker && covers && !doubted && (displayed -= claim.size) <= 0) {
                return 0;
            }
        }
        return displayed;
    }
}
