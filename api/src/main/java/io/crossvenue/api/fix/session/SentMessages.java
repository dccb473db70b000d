package io.crossvenue.api.fix.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A connection's latest reports and rejects, to answer a ResendRequest with. */
final class SentMessages {
    static final int BYTES_MAX = 64 << 10;

    private final Deque<Sent> kept = new ArrayDeque<>();
    private int bytes;
    private long droppedThrough;

    /** A message, with the fields that followed its standard header. */
    @SuppressWarnings("ArrayRecordComponent")
    record Sent(long sequence, String type, long sendingMicros, byte[] fields) {}

    void add(Sent message) {
        kept.add(message);
        bytes += message.fields().length;
        while (bytes > BYTES_MAX) {
            Sent oldest = kept.remove();
            bytes -= oldest.fields().length;
            droppedThrough = oldest.sequence();
        }
    }

    /** The number of the newest, or 0. */
    long last() {
        return kept.isEmpty() ? droppedThrough : kept.getLast().sequence();
    }

    boolean hasAllFrom(long first) {
        return first > droppedThrough;
    }

    List<Sent> between(long first, long last) {
        return kept.stream()
                .filter(message -> message.sequence() >= first && message.sequence() <= last)
                .toList();
    }
}
