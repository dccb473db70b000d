package io.crossvenue.venue.random;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Independent random streams from one seed, so that drawing more from one never shifts another. */
public final class Streams {
    private Streams() {}

    public static SplittableRandom of(long seed, String purpose) {
        long state = seed;
        for (int i = 0; i < purpose.length(); i++) {
            state = new SplittableRandom(state).nextLong() + purpose.charAt(i);
        }
        return new SplittableRandom(state).split();
    }

    /** An exponential draw with a mean of 1, the same on every machine. */
    public static double exponential(RandomGenerator random) {
        return -StrictMath.log(1 - random.nextDouble());
    }
}
