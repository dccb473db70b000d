package io.crossvenue.core.market;

import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Every sum of one side's claims at one price, so that a level costs a plan one look-up. */
final class ClaimedLevel {
    static final long UNKNOWN = -1;

    final int price;

    @Nullable
    ClaimedLevel next;

    int claims;
    long sizes;
    long unheard;
    long held;
    long left;
    long doubtedSizes;
    long spares;
    long doubtedSpares;
    long overtaking;
    long overtakingAndDoubted;
    long joining;
    long leaving;

    /** The most that other firms can have had here when the feed last told of it. */
    long othersBefore = UNKNOWN;

    /** The size that yields to earlier orders, in all and by the order that holds it. */
    long yielding;

    @Nullable
    NavigableMap<Long, Long> yieldingByOrder;

    ClaimedLevel(int price) {
        this.price = price;
    }

    long othersAtMost(long others) {
        long surely = others - left;
        return doubtedSizes == 0 || surely < 0 || othersBefore == UNKNOWN
                ? surely + doubtedSizes
                : Math.max(surely, Math.min(surely + doubtedSizes, othersBefore + doubtedSpares));
    }
}
