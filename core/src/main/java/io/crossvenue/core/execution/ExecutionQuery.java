package io.crossvenue.core.execution;

/** A report on the orders that entered at or after the first time and before the second. */
public record ExecutionQuery(By by, long fromMicros, long toMicros) {
    /** What each row stands for. */
    public enum By {
        VENUE,
        TRADER,
        CONTRACT
    }

    public static ExecutionQuery ofAll(By by) {
        return new ExecutionQuery(by, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public boolean covers(long enteredMicros) {
        return enteredMicros >= fromMicros && enteredMicros < toMicros;
    }
}
