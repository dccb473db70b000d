package io.crossvenue.api.fix.session;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A connection's latest reports and rejects, to answer a ResendRequest with. They lie end to end in one array, because an object
 * for each would live just long enough to lengthen every collection.
 */
final class SentMessages {
    static final int BYTES_MAX = 64 << 10;

    /** Before each message's type and fields come its number, its time, and the lengths of the two. */
    private static final int TIME_AT = Long.BYTES;

    private static final int TYPE_LENGTH_AT = TIME_AT + Long.BYTES;
    private static final int FIELDS_LENGTH_AT = TYPE_LENGTH_AT + Integer.BYTES;
    private static final int TYPE_AT = FIELDS_LENGTH_AT + Integer.BYTES;

    /** Its position is the end of the newest. */
    private ByteBuffer kept = ByteBuffer.allocate(0);

    private int oldestAt;
    private int fieldBytes;
    private long droppedThrough;
    private long last;

    /** A message, with the fields that followed its standard header. */
    @SuppressWarnings("ArrayRecordComponent")
    record Sent(long sequence, String type, long sendingMicros, byte[] fields) {}

    void add(Sent message) {
        byte[] type = message.type().getBytes(StandardCharsets.US_ASCII);
        makeRoom(TYPE_AT + type.length + message.fields().length);
        kept.putLong(message.sequence())
                .putLong(message.sendingMicros())
                .putInt(type.length)
                .putInt(message.fields().length)
                .put(type)
                .put(message.fields());
        last = message.sequence();
        fieldBytes += message.fields().length;
        while (fieldBytes > BYTES_MAX) {
            fieldBytes -= kept.getInt(oldestAt + FIELDS_LENGTH_AT);
            droppedThrough = kept.getLong(oldestAt);
            oldestAt = after(oldestAt);
        }
    }

    /** The number of the newest, or 0. */
    long last() {
        return last;
    }

    boolean hasAllFrom(long first) {
        return first > droppedThrough;
    }

    List<Sent> between(long from, long through) {
        List<Sent> found = new ArrayList<>();
        for (int at = oldestAt; at < kept.position(); at = after(at)) {
            long sequence = kept.getLong(at);
            if (sequence >= from && sequence <= through) {
                int typeLength = kept.getInt(at + TYPE_LENGTH_AT);
                found.add(new Sent(
                        sequence,
                        new String(kept.array(), at + TYPE_AT, typeLength, StandardCharsets.US_ASCII),
                        kept.getLong(at + TIME_AT),
                        Arrays.copyOfRange(kept.array(), at + TYPE_AT + typeLength, after(at))));
            }
        }
        return found;
    }

    private int after(int at) {
        return at + TYPE_AT + kept.getInt(at + TYPE_LENGTH_AT) + kept.getInt(at + FIELDS_LENGTH_AT);
    }

    /** Moves what is kept to the front, of a larger array unless that leaves a fifth free. */
    private void makeRoom(int more) {
        if (kept.remaining() < more) {
            int used = kept.position() - oldestAt;
            int needed = used + more;
            ByteBuffer into = needed + needed / 4 <= kept.capacity() ? kept : ByteBuffer.allocate(needed + needed / 2);
            System.arraycopy(kept.array(), oldestAt, into.array(), 0, used);
            kept = into.position(used);
            oldestAt = 0;
        }
    }
}
