package io.crossvenue.core.market;

import static io.crossvenue.core.market.Claims.NEVER;

import io.crossvenue.core.market.Claims.Kind;
import org.jspecify.annotations.Nullable;

/** One of a book's {@link Claims}. */
final class Claim {
    final SideClaims totals;
    final ClaimedLevel cell;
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
    int placeInTimed;
    int placeInDoubts;

    /** The same owner's claim before this one. */
    @Nullable
    Claim earlier;

    Claim(SideClaims totals, Kind kind, int price, long cost, long size) {
        this.totals = totals;
        this.kind = kind;
        this.cost = cost;
        this.size = size;
        cell = totals.open(price);
        cell.claims++;
    }

    long changesAtMicros() {
        return doubted ? untilMicros : Math.min(doubtedFromMicros, untilMicros);
    }
}
