package io.crossvenue.venue.random;

import java.util.random.RandomGenerator;

/** A log-normal distribution. With a median of 0 every draw is 0. */
public record LogNormal(double median, double sigma) {
    private static final double Z_99 = 2.3263478740408408;

    public static LogNormal withP99(double median, double p99) {
        return new LogNormal(median, median == 0 ? 0 : StrictMath.log(p99 / median) / Z_99);
    }

    public double sample(RandomGenerator random) {
        return sigma == 0 ? median : median * StrictMath.exp(sigma * random.nextGaussian());
    }

    /** A draw as a number of contracts: whole, and from 1 to {@code most}. */
    public long sampleSize(RandomGenerator random, long most) {
        return Math.max(1, Math.min(most, Math.round(sample(random))));
    }
}
