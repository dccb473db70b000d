package io.crossvenue.core.execution;

/** A report on the orders that entered at or after the first time and before the second. */
public record ExecutionQuery(By by, long fromMicros, long toMicros) {
    /** What each row stands for. */
    public enum By {
        VENUE,
        TRADER,
        CONTRACT
    }
}
