package io.crossvenue.api.http;

import io.crossvenue.api.ByteBudget;
import io.crossvenue.api.ReadClock;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.KernelTimes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an HTTP connection has sent and the router has yet to decode, with the times at which it came. It stops reading
 * the socket when it holds all that it may.
 */
final class UnreadInput {
    /** The most that is read from a socket at once. */
    static final int READ_BYTES_MAX = 8 << 10;

    /** Any connection may hold this much. More is charged to its trader. */
    private static final int FREE_BYTES = 4 << 10;
    /** Reading ahead gives pipelined requests their true dates. */
    private static final int AHEAD_BYTES_MAX = 256 << 10;
    /** Once a client has hung up, Netty reads all that it sent. Past this, what the budget has no room for is dropped. */
    private static final int UNCHARGED_BYTES_MAX = 48 << 10;
    /** Pays for all who hang up before their key has been read. No trader has this name. */
    private static final String KEYLESS = " ";
    /** Netty reads a socket up to 16 times in a turn, so it has emptied one that gave less than this. */
    private static final int BURST_BYTES_MAX = 64 << 10;
    /** Decoded requests take many times the room of their bytes, so little is decoded at once. */
    private static final int SLICE_BYTES = 1 << 10;

    private static final int KEYLESS_SLICE_BYTES = 256;

    /** After reading resumes, what the client's own kernel was holding back has come within this time. */
    private static final long CATCH_UP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Channel channel;
    private final Loop loop;
    private final ReadClock.Line line;
    private final ByteBudget budget;
    private final Supplier<String> owner;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private long heldBytes;
    private long unchargedBytes;
    private long burstBytes;
    /** Null unless bytes may have been waiting since then for reading to resume. */
    private @Nullable Long pausedNs;

    private long resumedNs;
    private boolean paused;
    private boolean cut;

    /**
     * Some bytes to decode, which the caller must release.
     *
     * @param end if they are the last that had come, the kernel's word on when; else as {@code span}
     * @param endsHeldBurst they are the last that had come, and they waited for the router
     */
    record Slice(ByteBuf bytes, ReadClock.Span span, ReadClock.Span end, boolean endsHeldBurst) {}

    private static final class Chunk {
        final ByteBuf bytes;
        final int size;
        final ReadClock.Span span;
        ReadClock.Span end;
        boolean endsHeldBurst;
        /** Empty if it is not charged. */
        String chargedTo = "";

        Chunk(ByteBuf bytes, ReadClock.Span span) {
            this.bytes = bytes;
            size = bytes.capacity();
            this.span = span;
            end = span;
        }
    }

    /** @param owner the trader whose key the connection has shown, or empty */
    UnreadInput(Channel channel, Loop loop, ReadClock.Line line, ByteBudget budget, Supplier<String> owner) {
        this.channel = channel;
        this.loop = loop;
        this.line = line;
        this.budget = budget;
        this.owner = owner;
    }

    void add(ByteBuf bytes) {
        burstBytes += bytes.readableBytes();
        Chunk chunk = new Chunk(bytes, spanOfRead());
        boolean needsCharge = !cut && unchargedBytes > FREE_BYTES;
        String payer = owner.get().isEmpty() && unchargedBytes > UNCHARGED_BYTES_MAX ? KEYLESS : owner.get();
        if (needsCharge && !payer.isEmpty() && budget.charge(payer, chunk.size)) {
            chunk.chargedTo = payer;
        } else if (cut || unchargedBytes > UNCHARGED_BYTES_MAX) {
            cut();
            bytes.release();
            return;
        } else {
            unchargedBytes += chunk.size;
        }
        chunks.addLast(chunk);
        heldBytes += chunk.size;
        if (heldBytes > AHEAD_BYTES_MAX || (needsCharge && chunk.chargedTo.isEmpty())) {
            pause(chunk.span);
        }
    }

    /**
     * The socket has been read for this turn.
     *
     * @param more something other than requests came too, such as the farewell of TLS
     */
    void burstEnded(boolean more) {
        Chunk last = chunks.peekLast();
        if (last != null && burstBytes > 0) {
            long cameNs = Math.min(
                    last.span.latestNs(),
                    loop.nowNs() - KernelTimes.quietForNs(channel).orElse(0));
            boolean exact = !more && !paused && pausedNs == null && !last.span.resent() && burstBytes < BURST_BYTES_MAX;
            last.end = exact && channel instanceof EpollSocketChannel
                    ? new ReadClock.Span(cameNs, cameNs, false)
                    : new ReadClock.Span(Math.min(last.span.earliestNs(), cameNs), cameNs, last.span.resent());
            last.endsHeldBurst = last.end.heldAt(loop.nowNs());
        }
        burstBytes = 0;
    }

    @Nullable
    Slice next() {
        Chunk first = chunks.peekFirst();
        if (first == null) {
            return null;
        }
        int most = owner.get().isEmpty() ? KEYLESS_SLICE_BYTES : SLICE_BYTES;
        ByteBuf slice = first.bytes.readRetainedSlice(Math.min(most, first.bytes.readableBytes()));
        if (first.bytes.isReadable()) {
            return new Slice(slice, first.span, first.span, false);
        }
        release(chunks.removeFirst());
        // Reading a socket whose input has ended would close it under this last slice.
        if (paused && chunks.isEmpty() && !cut) {
            paused = false;
            resumedNs = loop.nowNs();
            channel.config().setAutoRead(true);
        }
        return new Slice(slice, first.span, first.end, first.endsHeldBurst);
    }

    boolean isEmpty() {
        return chunks.isEmpty();
    }

    boolean paused() {
        return paused;
    }

    /** Whatever comes from now on is dropped. */
    void cut() {
        cut = true;
    }

    boolean isCut() {
        return cut;
    }

    void clear() {
        cut();
        while (!chunks.isEmpty()) {
            release(chunks.removeFirst());
        }
    }

    private void pause(ReadClock.Span newest) {
        paused = true;
        pausedNs = newest.earliestNs();
        channel.config().setAutoRead(false);
    }

    private ReadClock.Span spanOfRead() {
        ReadClock.Span span = line.read();
        if (!paused && span.earliestNs() - resumedNs > CATCH_UP_NS) {
            pausedNs = null;
        }
        return pausedNs == null
                ? span
                : new ReadClock.Span(Math.min(pausedNs, span.earliestNs()), span.latestNs(), span.resent());
    }

    private void release(Chunk chunk) {
        heldBytes -= chunk.size;
        if (chunk.chargedTo.isEmpty()) {
            unchargedBytes -= chunk.size;
        } else {
            budget.refund(chunk.chargedTo, chunk.size);
        }
        chunk.bytes.release();
    }
}
