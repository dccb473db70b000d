package io.crossvenue.lab.breakdown;

/**
 * A line of {@code threads.jsonl}: what one thread of a router did in about a second. Times are in microseconds.
 *
 * @param name without the numbers that a pool adds
 * @param running its time on a core
 * @param runnable its time in a queue for one
 * @param userTicks with {@code kernelTicks}, Linux's coarser division of {@code running}
 * @param looks how often its state was read
 * @param looksOnDisk how often it was then in uninterruptible sleep, as during a sync
 */
public record ThreadSecond(
        long from,
        long until,
        int router,
        String name,
        long running,
        long runnable,
        long userTicks,
        long kernelTicks,
        int looks,
        int looksOnDisk) {
    public static final String FILE = "threads.jsonl";

    long middle() {
        return (from + until) / 2;
    }
}
