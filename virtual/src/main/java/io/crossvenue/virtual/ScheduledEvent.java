package io.crossvenue.virtual;

import io.crossvenue.platform.Loop;
import org.jspecify.annotations.Nullable;

/** Something due. Events due at the same time run in the order in which they were made. */
final class ScheduledEvent implements Comparable<ScheduledEvent>, Loop.Timer, Runnable {
    final long atNs;
    final @Nullable VirtualLoop virtualLoop;
    boolean timer;
    private final long sequence;
    private @Nullable Runnable task;

    ScheduledEvent(long atNs, long sequence, @Nullable VirtualLoop virtualLoop, Runnable task) {
        this.atNs = atNs;
        this.sequence = sequence;
        this.virtualLoop = virtualLoop;
        this.task = task;
    }

    boolean cancelled() {
        return task == null;
    }

    @Override
    public void run() {
        if (task != null) {
            task.run();
        }
    }

    @Override
    public void cancel() {
        task = null;
    }

    @Override
    public int compareTo(ScheduledEvent other) {
        return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(sequence, other.sequence);
    }
}
