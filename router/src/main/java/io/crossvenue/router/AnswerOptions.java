package io.crossvenue.router;

/**
 * How orders travel from and to traders. The simulator draws these; a real router has the defaults.
 *
 * @param holdMillis how long a busy front keeps an immediate order's passing states from streams
 * @param busyChangesPerSec a front is busy while its streams hear more changes than this
 * @param partsMax a leader names an order with more children, fills and amendments than this, and the front fetches it
 */
public record AnswerOptions(long holdMillis, int busyChangesPerSec, int partsMax, QueueLimits queue) {
    public static final AnswerOptions DEFAULT = new AnswerOptions(20, 1_000, 32, QueueLimits.DEFAULT);
}
