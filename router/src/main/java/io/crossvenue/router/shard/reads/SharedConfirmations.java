package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A leader's proof, for reads, that it still leads. A round costs a message to each follower and back, so all who wait
 * share one, and under a steady load rounds keep a gap. A quiet desk's reads wait for nothing but their round.
 */
public final class SharedConfirmations {
    static final long GAP_NS = Time.MILLIS / 2;

    /** So many rounds may follow each other with no gap. */
    static final int BURST = 32;

    private final Time time;
    private final Consumer<Runnable> confirm;
    private List<Runnable> waiting = new ArrayList<>();
    private boolean busy = true;
    private long nextRoundNs;

    public SharedConfirmations(Time time, Consumer<Runnable> confirm) {
        this.time = time;
        this.confirm = confirm;
        nextRoundNs = time.nowNs() - BURST * GAP_NS;
    }

    /** No round begins before this. */
    public void start() {
        busy = false;
        next();
    }

    /** Runs the task after a round that began after this call. */
    public void whenConfirmed(Runnable task) {
        waiting.add(task);
        next();
    }

    private void next() {
        if (busy || waiting.isEmpty()) {
            return;
        }
        busy = true;
        long nowNs = time.nowNs();
        long waitNs = Math.max(nextRoundNs - nowNs, -BURST * GAP_NS);
        nextRoundNs = nowNs + waitNs + GAP_NS;
        if (waitNs > 0) {
            time.after(waitNs, this::round);
        } else {
            round();
        }
    }

    private void round() {
        List<Runnable> tasks = waiting;
        waiting = new ArrayList<>();
        confirm.accept(() -> {
            tasks.forEach(Runnable::run);
            start();
        });
    }
}
