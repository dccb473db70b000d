package io.crossvenue.core.desk;

import java.math.BigInteger;
import java.util.List;

/** The prices that a venue takes in a market whose tick varies with the price. They are its own, in ten-thousandths of a dollar. */
public record PriceGrid(List<Band> bands) {
    /** That of a market with one tick. */
    public static final PriceGrid UNIFORM = new PriceGrid(List.of());

    /** Both ends belong to it. */
    public record Band(int from, int to, int step) {
        public Band {
            if (from < 0 || to < from || step <= 0) {
                throw new IllegalArgumentException(
                        "a band of prices cannot go from " + from + " to " + to + " in steps of " + step);
            }
        }
    }

    public PriceGrid {
        bands = List.copyOf(bands);
    }

    public boolean uniform() {
        return bands.isEmpty();
    }

    /** The largest tick that all its prices are on. */
    int tick() {
        BigInteger tick = BigInteger.ZERO;
        for (Band band : bands) {
            tick = tick.gcd(BigInteger.valueOf(band.from)).gcd(BigInteger.valueOf(band.step));
        }
        return tick.intValue();
    }

    /** A uniform grid leaves that to the tick. */
    public boolean allows(int price) {
        for (int i = 0; i < bands.size(); i++) {
            Band band = bands.get(i);
            if (price >= band.from && price <= band.to && (price - band.from) % band.step == 0) {
                return true;
            }
        }
        return uniform();
    }
}
