package io.crossvenue.virtual;

import io.crossvenue.platform.DueTask;
import org.jspecify.annotations.Nullable;

/** Something due on a simulated thread, or with none for the world's driver. */
final class ScheduledEvent extends DueTask {
    final @Nullable VirtualLoop virtualLoop;
    boolean timer;

    ScheduledEvent(long atNs, long sequence, @Nullable VirtualLoop virtualLoop, Runnable task) {
        super(atNs, sequence, task);
        this.virtualLoop = virtualLoop;
    }
}
