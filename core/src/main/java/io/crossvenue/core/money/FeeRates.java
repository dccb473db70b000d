package io.crossvenue.core.money;

import io.crossvenue.core.Refusal;

/** One contract at price p costs {@code quadratic × p × (1 − p) + notional × p + flat}. Each term is in millionths. */
public record FeeRates(long quadratic, long notional, long flat) {
    public static final FeeRates FREE = new FeeRates(0, 0, 0);

    /** How many units of {@link #perContract} make a millionth of a dollar. */
    static final long FINE_PER_MICRO = 100_000_000;

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public FeeRates checked() {
        for (long term : new long[] {quadratic, notional, flat}) {
            Refusal.require(term >= -1_000_000 && term <= 1_000_000, "a fee rate must be between -1 and 1");
        }
        return this;
    }

    /** Exact, in units of 10^-14 dollars. */
    long perContract(int price) {
        return quadratic * price * (Dollars.ONE - price) + notional * price * Dollars.ONE + flat * FINE_PER_MICRO;
    }

    /** The price from {@code low} to {@code high} at which one contract costs most. */
    public int dearestPrice(int low, int high) {
        if (quadratic <= 0) {
            return dearer(low, high);
        }
        long peak = Math.floorDiv((quadratic + notional) * Dollars.ONE, 2 * quadratic);
        int below = (int) Math.max(low, Math.min(high, peak));
        return dearer(below, Math.min(high, below + 1));
    }

    private int dearer(int one, int other) {
        return perContract(one) >= perContract(other) ? one : other;
    }

    /** No less than {@link #perContract} at any price. */
    long perContractMax() {
        return (Math.max(quadratic, 0) * FINE_PER_MICRO) / 4 + (Math.max(notional, 0) + flat) * FINE_PER_MICRO;
    }
}
