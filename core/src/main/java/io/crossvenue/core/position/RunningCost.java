package io.crossvenue.core.position;

import io.crossvenue.core.money.Sizes;

/** A {@link Cost} that changes in place, since one correction may book thousands of trades again. */
final class RunningCost {
    private final Cost start;
    private long size;
    private long basisMicros;
    private long doubtMicros;

    // What was held before the last close, and that close's price.
    private long heldSize;
    private long heldMicros;
    private int closePrice;

    RunningCost(Cost start) {
        this.start = start;
        size = start.size();
        basisMicros = start.basisMicros();
        doubtMicros = start.doubtMicros();
    }

    /** A trade that crosses zero closes all that is held, and opens the rest at its own price. */
    void trade(long traded, int price) {
        long left = size + traded;
        if (opposite(size, traded)) {
            heldSize = size;
            heldMicros = basisMicros;
            closePrice = price;
            boolean crosses = opposite(size, left);
            basisMicros = crosses ? Sizes.valueMicros(price, left) : share(basisMicros, left, size);
            // It is rounded down, or small closes would never end it.
            doubtMicros = crosses || doubtMicros == 0 ? 0 : (long) ((double) doubtMicros * left / size);
        } else {
            basisMicros += Sizes.valueMicros(price, traded);
        }
        size = left;
    }

    Cost cost() {
        if (heldSize == 0) {
            return new Cost(size, basisMicros, start.boughtMicros(), start.soldMicros(), doubtMicros);
        }
        long opened = Sizes.eachMicros(Math.abs(heldMicros), Math.abs(heldSize));
        long closed = Sizes.valueMicros(closePrice, Sizes.ONE);
        return new Cost(size, basisMicros, heldSize > 0 ? opened : closed, heldSize > 0 ? closed : opened, doubtMicros);
    }

    static boolean opposite(long one, long other) {
        return Long.signum(one) * Long.signum(other) < 0;
    }

    /** The product can be too large for a long. Floating point rounds the same way on every replica. */
    static long share(long micros, long part, long whole) {
        return Math.round((double) micros * part / whole);
    }
}
