package io.crossvenue.api.fix.session;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts a trader's messages in the order of their numbers. Those that come early wait for the gap before them. */
final class InboundQueue {
    /** Past this a message is dropped, and asked for later like any other that is missing. */
    private static final int WAITING_BYTES_MAX = 2 << 20;

    /** Empty for a number whose message has been handled already. */
    private final NavigableMap<Long, Optional<Inbound>> waiting = new TreeMap<>();

    private int waitingBytes;
    private long next;
    private long highest;
    private long askedThrough;

    /** The first number that has not been handled; 0 until {@link #expect}. */
    long next() {
        return next;
    }

    void expect(long sequence) {
        next = sequence;
    }

    void hold(long sequence, Inbound message) {
        highest = Math.max(highest, sequence);
        if (waitingBytes < WAITING_BYTES_MAX && !waiting.containsKey(sequence)) {
            waiting.put(sequence, Optional.of(new Inbound(message.fields().copy(), message.charset())));
            waitingBytes += message.fields().length();
        }
    }

    /** Notes a message that was handled out of turn. Its number is passed over when the gap before it has been filled. */
    void handled(long sequence) {
        highest = Math.max(highest, sequence);
        if (sequence >= next && waitingBytes < WAITING_BYTES_MAX && !waiting.containsKey(sequence)) {
            waiting.put(sequence, Optional.empty());
            waitingBytes += Long.SIZE;
        }
    }

    /**
     * The next message whose turn has come, or null. One that a gap fill has passed over is given too: the trader did send
     * it, and an engine that stores nothing would otherwise lose it.
     */
    @Nullable
    Inbound poll() {
        while (!waiting.isEmpty() && waiting.firstKey() <= next) {
            Map.Entry<Long, Optional<Inbound>> first = waiting.pollFirstEntry();
            next = Math.max(next, first.getKey() + 1);
            Inbound message = first.getValue().orElse(null);
            waitingBytes -= message == null ? Long.SIZE : message.fields().length();
            if (message != null) {
                return message;
            }
        }
        return null;
    }

    long waitingBytes() {
        return waitingBytes;
    }

    boolean hasGap() {
        return next <= highest;
    }

    /** Whether there is a gap that no ResendRequest covers. The caller then sends one. */
    boolean takeGap() {
        boolean unasked = hasGap() && next > askedThrough;
        if (unasked) {
            askedThrough = highest;
        }
        return unasked;
    }
}
