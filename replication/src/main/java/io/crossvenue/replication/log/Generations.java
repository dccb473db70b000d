package io.crossvenue.replication.log;

import java.util.random.RandomGenerator;

/**
 * Chooses the numbers of replicas' lives. Each is a counter above some random bits, so that two claimants never choose
 * the same. The clock puts the counter above the claim of a process that died before most peers heard of it. If the
 * clock is wrong, such a claim may surface later, and cost another recovery.
 */
public final class Generations {
    private static final int RANDOM_BITS = 18;
    /** The one value of the random bits that no replica claims. */
    private static final long WRITTEN_OFF = (1L << RANDOM_BITS) - 1;

    private Generations() {}

    public static long claimAbove(long known, long wallMicros, RandomGenerator random) {
        return counterAbove(known, wallMicros) | random.nextLong(WRITTEN_OFF);
    }

    /** For a router that an operator has vouched away. It shuts out that router's lives so far, and has no process. */
    public static long writeOff(long known, long wallMicros) {
        return counterAbove(known, wallMicros) | WRITTEN_OFF;
    }

    public static boolean isWrittenOff(long generation) {
        return (generation & WRITTEN_OFF) == WRITTEN_OFF;
    }

    /** The lowest that could be claimed at this time. */
    public static long at(long wallMicros) {
        return counterAbove(0, wallMicros);
    }

    /** When it was claimed, by the claimant's clock. It is later if that clock was behind an earlier claim. */
    public static long millisOf(long generation) {
        return generation >> RANDOM_BITS;
    }

    private static long counterAbove(long known, long wallMicros) {
        return Math.max((known >> RANDOM_BITS) + 1, wallMicros / 1000) << RANDOM_BITS;
    }
}
