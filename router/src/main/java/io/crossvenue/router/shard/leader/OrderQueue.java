package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The queue in which new orders wait for a leader's thread. Only a slice of them is let in before the thread must see to
 * its sockets again, so Raft, cancels, venues' reports and feeds always come first, and new orders get the time left.
 *
 * <p>A burst may wait for a second. A queue that gets older or longer than that will not drain by itself, and then
 * orders are shed after a short wait until the flood has passed.
 */
public final class OrderQueue<T> {
    static final int SLICE = 32;
    static final int WAITING_MAX = 5_000;
    static final long BURST_WAIT_NS = 1_000 * Time.MILLIS;
    static final long FLOOD_WAIT_NS = 25 * Time.MILLIS;

    /** A flood has passed once nothing has been shed for this long. */
    static final long CALM_NS = 2_000 * Time.MILLIS;

    private final Time time;
    private final Consumer<T> admit;
    private final Consumer<T> shed;
    private final Deque<Waiting<T>> waiting = new ArrayDeque<>();
    private int sliceLeft = SLICE;
    private long shedAtNs;

    private record Waiting<T>(T order, long sinceNs) {}

    public OrderQueue(Time time, Consumer<T> admit, Consumer<T> shed) {
        this.time = time;
        this.admit = admit;
        this.shed = shed;
        shedAtNs = time.nowNs() - CALM_NS;
    }

    public void offer(T order) {
        waiting.add(new Waiting<>(order, time.nowNs()));
        drain();
    }

    private void drain() {
        while (!waiting.isEmpty()) {
            long nowNs = time.nowNs();
            long waitMaxNs = nowNs - shedAtNs < CALM_NS ? FLOOD_WAIT_NS : BURST_WAIT_NS;
            if (waiting.size() > WAITING_MAX || nowNs - waiting.getFirst().sinceNs > waitMaxNs) {
                shedAtNs = nowNs;
                shed.accept(waiting.removeFirst().order);
            } else if (sliceLeft == 0) {
                return;
            } else {
                if (--sliceLeft == 0) {
                    // A timer, since a loop runs queued tasks until none is left before it reads a socket.
                    time.after(0, this::nextSlice);
                }
                admit.accept(waiting.removeFirst().order);
            }
        }
    }

    private void nextSlice() {
        sliceLeft = SLICE;
        drain();
    }
}
