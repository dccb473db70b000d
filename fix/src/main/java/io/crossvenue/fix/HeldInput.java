package io.crossvenue.fix;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** Bytes that have been read from a socket and wait to be handled, oldest first. */
final class HeldInput {
    /** Hours of heartbeats, or over 10,000 requests. */
    private static final int BYTES_MAX = 2 << 20;

    /** What it costs to keep a read, however short. */
    private static final int OVERHEAD_BYTES = 32;

    private final Deque<byte[]> reads = new ArrayDeque<>(0);
    private int bytes;

    void add(ByteBuffer read) {
        byte[] copy = new byte[read.remaining()];
        read.get(copy);
        reads.addLast(copy);
        bytes += copy.length + OVERHEAD_BYTES;
    }

    ByteBuffer take() {
        byte[] oldest = reads.removeFirst();
        bytes -= oldest.length + OVERHEAD_BYTES;
        return ByteBuffer.wrap(oldest);
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }

    int bytes() {
        return bytes;
    }

    boolean isFull() {
        return bytes >= BYTES_MAX;
    }
}
