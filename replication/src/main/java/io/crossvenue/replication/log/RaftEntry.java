package io.crossvenue.replication.log;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One proposal, whose bytes are part of an array that others may share. An entry with no bytes opens a leader's term, and
 * is not applied.
 */
@SuppressWarnings("ArrayRecordComponent")
public record RaftEntry(int term, byte[] array, int start, int length) {
    public RaftEntry(int term, byte[] bytes) {
        this(term, bytes, 0, bytes.length);
    }

    /** Reads the entries that follow one of the term given. */
    public static List<RaftEntry> readAll(ByteBuffer from, int termBefore) {
        List<RaftEntry> entries = new ArrayList<>();
        int term = termBefore;
        for (int left = BinaryFields.natural(from); left > 0; left--) {
            RaftEntry entry = new RaftEntry(BinaryFields.natural(from), BinaryFields.bytes(from));
            BinaryFields.require(entry.term >= term, "terms go backwards");
            term = entry.term;
            entries.add(entry);
        }
        return entries;
    }

    public static void writeAll(ByteBuffer to, List<RaftEntry> entries) {
        to.putInt(entries.size());
        for (RaftEntry entry : entries) {
            to.putInt(entry.term).putInt(entry.length).put(entry.array, entry.start, entry.length);
        }
    }

    public static int encodedBytes(List<RaftEntry> entries) {
        int total = Integer.BYTES;
        for (RaftEntry entry : entries) {
            total = Math.addExact(total, entry.encodedBytes());
        }
        return total;
    }

    public int encodedBytes() {
        return 2 * Integer.BYTES + length;
    }

    /** A copy. */
    public byte[] bytes() {
        return Arrays.copyOfRange(array, start, start + length);
    }
}
