package io.crossvenue.router;

import io.crossvenue.platform.Loop;
import java.util.ArrayList;
import java.util.List;

/** Takes tasks from one loop to another, in order. All that one turn posts wakes the other thread once. */
public final class Mailbox {
    private final Loop from;
    private final Loop to;
    private List<Runnable> gathered = new ArrayList<>();

    public Mailbox(Loop from, Loop to) {
        this.from = from;
        this.to = to;
    }

    public void post(Runnable task) {
        if (gathered.isEmpty()) {
            from.execute(this::flush);
        }
        gathered.add(task);
    }

    public void flush() {
        if (!gathered.isEmpty()) {
            List<Runnable> batch = gathered;
            gathered = new ArrayList<>();
            to.execute(() -> batch.forEach(Runnable::run));
        }
    }
}
