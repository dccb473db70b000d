package io.crossvenue.platform;

import org.jspecify.annotations.Nullable;

/** A timer of a loop that keeps its own clock. Those due at the same time sort in the order in which they were made. */
public class DueTask implements Comparable<DueTask>, Loop.Timer, Runnable {
    public final long atNs;
    private final long sequence;
    private @Nullable Runnable task;

    public DueTask(long atNs, long sequence, Runnable task) {
        this.atNs = atNs;
        this.sequence = sequence;
        this.task = task;
    }

    public final boolean cancelled() {
        return task == null;
    }

    @Override
    public final void run() {
        if (task != null) {
            task.run();
        }
    }

    @Override
    public final void cancel() {
        task = null;
    }

    @Override
    public final int compareTo(DueTask other) {
        return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(sequence, other.sequence);
    }
}
