package io.crossvenue.core.money;

/** How a venue rounds the fee of each fill. {@code UP} and {@code DOWN} are toward plus and minus infinity. */
public enum Rounding {
    UP,
    DOWN,
    /** A tie goes away from zero. */
    HALF_UP,
    HALF_EVEN,

    /** The fee is raised until the fill's whole cash movement, its price and its fee together, is a multiple. */
    CASH;

    /** Rounds {@code floor + rest / whole}, where {@code 0 <= rest < whole}. */
    long apply(long floor, long rest, long whole) {
        boolean up = switch (this) {
            case UP, CASH -> rest > 0;
            case DOWN -> false;
            case HALF_UP -> 2 * rest > whole || (2 * rest == whole && floor >= 0);
            case HALF_EVEN -> 2 * rest > whole || (2 * rest == whole && (floor & 1) != 0);
        };
        return up ? floor + 1 : floor;
    }
}
