package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.router.QueueLimits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The queue in which new orders wait for a leader's thread. Only a slice of them is let in before the thread must see to
 * its sockets again, so Raft, cancels, venues' reports and feeds always come first, and new orders get the time left.
 *
 * <p>A flood is told from a stall by how many orders wait, not by how long: a cold or paused leader is slow, but its
 * queue grows only at the desk's usual pace. An order that finds the queue full is shed at once, and the queue is then
 * cut and kept short until the flood has passed.
 */
public final class OrderQueue<T> {
    static final int SLICE = 32;
    static final int SLICE_MAX = 256;

    /** A flood has passed once no order has found the queue full for this long. */
    static final long CALM_NS = 1_000 * Time.MILLIS;

    /** As many may wait as were let in during the last period of this length. */
    static final long PERIOD_NS = 500 * Time.MILLIS;

    /** Cold code makes turns long. The next slice has an order for each such time of the turn. */
    private static final long PACE_NS = 500_000;

    /** Slower, for the cancels' sake, but above a desk's peak, or short slices would keep the queue full by themselves. */
    private static final long FLOOD_PACE_NS = 1_000_000;

    private final Time time;
    private final QueueLimits limits;
    private final Consumer<T> admit;
    private final Consumer<T> shed;
    private final Deque<Waiting<T>> waiting = new ArrayDeque<>();
    private int sliceLeft = SLICE;
    private long floodUntilNs;
    private long periodBeganNs;
    private long offered;
    private int admitted;
    private int admittedLastPeriod;

    private record Waiting<T>(T order, long sinceNs) {}

    public OrderQueue(Time time, QueueLimits limits, Consumer<T> admit, Consumer<T> shed) {
        this.time = time;
        this.limits = limits;
        this.admit = admit;
        this.shed = shed;
        floodUntilNs = time.nowNs();
        periodBeganNs = floodUntilNs;
    }

    public void offer(T order) {
        long nowNs = time.nowNs();
        if (nowNs - periodBeganNs >= PERIOD_NS) {
            periodBeganNs = nowNs;
            admittedLastPeriod = admitted;
            admitted = 0;
        }
        offered++;
        if (waiting.size() >= room(nowNs)) {
            floodUntilNs = nowNs + CALM_NS;
            shed.accept(order);
            while (waiting.size() > limits.inFlood()) {
                shed.accept(waiting.removeLast().order);
            }
        } else {
            waiting.add(new Waiting<>(order, nowNs));
            drain();
        }
    }

    private int room(long nowNs) {
        if (flooded(nowNs)) {
            return limits.inFlood();
        }
        return offered <= limits.backlog() ? limits.backlog() : Math.max(limits.burst(), admittedLastPeriod);
    }

    private boolean flooded(long nowNs) {
        return nowNs - floodUntilNs < 0;
    }

    private void drain() {
        while (!waiting.isEmpty()) {
            long nowNs = time.nowNs();
            if (nowNs - waiting.getFirst().sinceNs > limits.waitMaxMillis() * Time.MILLIS) {
                shed.accept(waiting.removeFirst().order);
            } else if (sliceLeft == 0) {
                return;
            } else {
                if (--sliceLeft == 0) {
                    // A timer, since a loop runs queued tasks until none is left before it reads a socket.
                    time.after(0, () -> nextSlice(nowNs));
                }
                admitted++;
                admit.accept(waiting.removeFirst().order);
            }
        }
    }

    private void nextSlice(long lastEndedNs) {
        long nowNs = time.nowNs();
        long paced = (nowNs - lastEndedNs) / (flooded(nowNs) ? FLOOD_PACE_NS : PACE_NS);
        sliceLeft = (int) Math.max(SLICE, Math.min(SLICE_MAX, paced));
        drain();
    }
}
