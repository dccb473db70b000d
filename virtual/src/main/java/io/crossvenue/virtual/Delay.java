package io.crossvenue.virtual;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** How long something takes: uniform between two bounds, and now and then up to {@code spikeNs} longer. */
public record Delay(long minNs, long maxNs, double spikeShare, long spikeNs) {
    public static Delay micros(long min, long max) {
        return new Delay(min * 1_000, max * 1_000, 0, 0);
    }

    public Delay withSpikes(double share, Duration longest) {
        return new Delay(minNs, maxNs, share, longest.toNanos());
    }

    long drawNs(RandomGenerator random) {
        long usualNs = minNs + (long) (random.nextDouble() * (maxNs - minNs));
        return spikeShare > 0 && random.nextDouble() < spikeShare ? usualNs + random.nextLong(spikeNs + 1) : usualNs;
    }
}
