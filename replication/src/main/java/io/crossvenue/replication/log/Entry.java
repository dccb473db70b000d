package io.crossvenue.replication.log;

import io.crossvenue.replication.format.Fields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One proposal. An entry with no bytes opens a leader's term, and is not applied. */
@SuppressWarnings("ArrayRecordComponent")
public record Entry(int term, byte[] bytes) {
    /** Reads the entries that follow one of the term given. */
    public static List<Entry> readAll(ByteBuffer from, int termBefore) {
        List<Entry> entries = new ArrayList<>();
        int term = termBefore;
        for (int left = Fields.natural(from); left > 0; left--) {
            Entry entry = new Entry(Fields.natural(from), Fields.bytes(from));
            Fields.require(entry.term >= term, "terms go backwards");
            term = entry.term;
            entries.add(entry);
        }
        return entries;
    }

    public static void writeAll(ByteBuffer to, List<Entry> entries) {
        to.putInt(entries.size());
        for (Entry entry : entries) {
            Fields.putBytes(to.putInt(entry.term), entry.bytes);
        }
    }

    public static int encodedBytes(List<Entry> entries) {
        int total = Integer.BYTES;
        for (Entry entry : entries) {
            total = Math.addExact(total, entry.encodedBytes());
        }
        return total;
    }

    public int encodedBytes() {
        return 2 * Integer.BYTES + bytes.length;
    }
}
