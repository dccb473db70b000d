package io.crossvenue.replication.peer;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The newest placement that this router has on its disk. Any thread may use it. */
public final class CurrentPlacement {
    private final List<Runnable> followers = new CopyOnWriteArrayList<>();

    private volatile Placement placement;

    public CurrentPlacement(Placement first) {
        placement = first;
    }

    public Placement get() {
        return placement;
    }

    public void set(Placement stored) {
        placement = stored;
        followers.forEach(Runnable::run);
    }

    /** Tells the placement at once, and then on the loop after each change. Versions may be skipped or repeated. */
    public void follow(Loop loop, Consumer<Placement> follower) {
        followers.add(() -> loop.execute(() -> follower.accept(placement)));
        follower.accept(placement);
    }
}
