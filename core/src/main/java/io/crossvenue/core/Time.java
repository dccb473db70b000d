package io.crossvenue.core;

/** The clocks and timers that the core is handed. Tasks run on the thread that owns the core's state. */
public interface Time {
    long MILLIS = 1_000_000;

    long nowNs();

    /** A time since the epoch that a majority of the shard's clocks have reached. It goes back if they do. */
    long wallMicros();

    Alarm after(long delayNs, Runnable task);

    /** A task that has not run yet. */
    interface Alarm {
        Alarm NONE = () -> {};

        void cancel();
    }
}
