package io.crossvenue.core;

/** The clocks and timers that the core is handed. Tasks run on the thread that owns the core's state. */
public interface Time {
    long MILLIS = 1_000_000;

    long nowNs();

    /** May be wrong, so no promise rests on it. */
    long wallMicros();

    Alarm after(long delayNs, Runnable task);

    /** A task that has not run yet. */
    interface Alarm {
        Alarm NONE = () -> {};

        void cancel();
    }
}
