package io.crossvenue.core.gateway;

import java.util.Arrays;

/** The spread of the last few hundred samples of a delay. */
final class Quantiles {
    private static final int SAMPLES = 256;
    private static final int SORT_EVERY = 32;
    private static final int ENOUGH = 4;

    private final long[] ring = new long[SAMPLES];
    private long[] sorted;
    private long count;

    /** Until there are a few samples, every quantile is the guess. */
    Quantiles(long guess) {
        sorted = new long[] {guess};
    }

    void add(long sample) {
        ring[(int) (count++ % SAMPLES)] = sample;
        if (measured() && (count < SORT_EVERY || count % SORT_EVERY == 0)) {
            sorted = Arrays.copyOf(ring, (int) Math.min(count, SAMPLES));
            Arrays.sort(sorted);
        }
    }

    /** False while every quantile is still the guess. */
    boolean measured() {
        return count >= ENOUGH;
    }

    long at(double share) {
        return sorted[Math.min(sorted.length - 1, (int) (share * sorted.length))];
    }
}
