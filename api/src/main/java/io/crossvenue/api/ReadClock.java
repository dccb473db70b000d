package io.crossvenue.api;

import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the bytes that one API thread reads can have reached its machine. That is the moment of reading, unless the
 * thread has stalled: what it reads then may have waited since the stall began. Use it only on its loop.
 */
public final class ReadClock {
    static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(20);
    /** A tick that comes this long after the last shows a stall. */
    static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(60);
    /** Reading what gathered during a stall takes less time than the stall did, and at most this. */
    static final long DRAIN_MAX_NS = TimeUnit.SECONDS.toNanos(1);
    /** After a stall this long the whole machine may have been frozen, and its senders' TCP may be backing off. */
    static final long FROZEN_NS = TimeUnit.MICROSECONDS.toNanos(Timing.AGE_MAX_MICROS);

    private static final long BACK_OFF_MAX_NS = TimeUnit.SECONDS.toNanos(120);
    /** A loop looks at its sockets between any two ticks, but perhaps not between a stall and the tick that ends it. */
    private static final int DRAIN_TICKS = 2;

    private final Loop loop;
    private final LongSupplier clockMicros;
    private final RandomGenerator random;
    /** Those that may not have been drained yet, oldest first. */
    private final Deque<Stall> stalls = new ArrayDeque<>();

    private Stall freeze;
    private long stallsSeen;
    private long ticks;
    /** The last tick, or the end of a later stall. */
    private long awakeNs;

    private long tickNs;
    private long tickBeforeNs;

    private record Stall(long fromNs, long endNs, long untilNs, long untilTick) {}

    /**
     * When some bytes came, on the loop's monotonic clock.
     *
     * @param resent they are a connection's first since the machine may have been frozen, so even the kernel may have got them late
     */
    public record Span(long earliestNs, long latestNs, boolean resent) {
        public long micros() {
            return (latestNs - earliestNs) / 1_000;
        }

        /** Whether the bytes may have waited for the router. */
        public boolean heldAt(long readNs) {
            return readNs - earliestNs >= STALL_NS;
        }
    }

    /** @param clockMicros the cluster's clock */
    public ReadClock(Loop loop, LongSupplier clockMicros, RandomGenerator random) {
        this.loop = loop;
        this.clockMicros = clockMicros;
        this.random = random;
        tickNs = loop.nowNs();
        tickBeforeNs = tickNs;
        awakeNs = tickNs;
        freeze = new Stall(tickNs, tickNs, tickNs, 0);
        loop.execute(() -> loop.schedule(TICK_NS, this::tick));
    }

    /** For a connection that has just opened. */
    public Line line() {
        return new Line(null);
    }

    /** For a connection that has just come from another thread. What it reads at first may have waited since that thread's read. */
    public Line lineAfter(Span readElsewhere) {
        return new Line(readElsewhere);
    }

    /** Whether the thread has just stalled or had a long turn, so that what it last read may be old. */
    public boolean isBehind() {
        noteStall(loop.nowNs());
        return !stalls.isEmpty();
    }

    private void tick() {
        long nowNs = loop.nowNs();
        noteStall(nowNs);
        ticks++;
        tickBeforeNs = tickNs;
        tickNs = nowNs;
        awakeNs = nowNs;
        while (!stalls.isEmpty() && ticks >= stalls.getFirst().untilTick && nowNs - stalls.getFirst().untilNs >= 0) {
            stalls.removeFirst();
        }
        loop.schedule(TICK_NS, this::tick);
    }

    /** The first to see a stall may be a read, and not a tick. */
    private void noteStall(long nowNs) {
        long lengthNs = nowNs - awakeNs;
        if (lengthNs < STALL_NS) {
            return;
        }
        awakeNs = nowNs;
        stallsSeen++;
        // Bytes that came just before the last tick may have missed that turn's look at the sockets.
        stalls.addLast(new Stall(tickBeforeNs, nowNs, nowNs + Math.min(lengthNs, DRAIN_MAX_NS), ticks + DRAIN_TICKS));
        if (lengthNs >= FROZEN_NS) {
            freeze = new Stall(tickBeforeNs, nowNs, nowNs + Math.min(lengthNs, BACK_OFF_MAX_NS), 0);
        }
    }

    /** One connection. Its requests are ordered by their places on it, whatever the clocks say. */
    public final class Line {
        private final long openedNs;
        private final long stallsBefore;
        private final long openedTick = ticks;
        private final @Nullable Span readElsewhere;
        private final long source = random.nextLong() >>> 1 | 1;
        /** While what it reads counts as resent, this stays at the first such read. */
        private long heardNs = loop.nowNs();

        private boolean resent;
        private long requests;

        private Line(@Nullable Span readElsewhere) {
            this.readElsewhere = readElsewhere;
            openedNs = draining() ? stalls.getFirst().fromNs : loop.nowNs();
            stallsBefore = stallsSeen - stalls.size();
        }

        /** Whether the thread has just stalled, so that bytes may be waiting unread. */
        public boolean draining() {
            return isBehind();
        }

        /** The earliest that the connection can have reached this machine, if the thread has stalled since then. */
        public OptionalLong heldSinceOpening() {
            return stallsSeen > stallsBefore ? OptionalLong.of(openedNs) : OptionalLong.empty();
        }

        /** For a request whose client could send the last byte only once the router had read what came at this time. */
        public Timing next(Span span, long begunNs) {
            return next(span).begunAt(clockMicros.getAsLong() - (loop.nowNs() - begunNs) / 1_000);
        }

        /** For the next request, which has been read in this turn of the loop. */
        public Timing next() {
            return next(read());
        }

        /** For the next request, whose last byte came within this span. */
        public Timing next(Span span) {
            long nowMicros = clockMicros.getAsLong();
            long nowNs = loop.nowNs();
            return Timing.arrived(
                    nowMicros - (nowNs - span.earliestNs) / 1_000,
                    nowMicros - (nowNs - span.latestNs) / 1_000,
                    source,
                    ++requests);
        }

        /** For bytes that have been read in this turn of the loop. */
        public Span read() {
            long nowNs = loop.nowNs();
            noteStall(nowNs);
            boolean surviving = heardNs - freeze.endNs < 0 || (resent && nowNs - heardNs < TICK_NS);
            resent = surviving && nowNs - freeze.untilNs < 0;
            heardNs = heardNs - freeze.endNs < 0 || !resent ? nowNs : heardNs;
            long earliestNs = stalls.isEmpty() ? nowNs : stalls.getFirst().fromNs;
            earliestNs = resent ? Math.min(earliestNs, freeze.fromNs) : earliestNs;
            return readElsewhere != null && ticks <= openedTick + DRAIN_TICKS
                    ? new Span(Math.min(earliestNs, readElsewhere.earliestNs), nowNs, resent || readElsewhere.resent)
                    : new Span(earliestNs, nowNs, resent);
        }
    }
}
