package io.crossvenue.router.archive;

import java.nio.ByteBuffer;

/** Orders' numbers, lowest first, and their versions. A row holds some of these pairs, and then their newest version. */
final class NumberRun {
    private static final int PAIR_BYTES = 2 * Long.BYTES;

    private final long[] numbers;
    private final long[] versions;

    /** There may be more numbers than versions. The rest are ignored. */
    NumberRun(long[] numbers, long[] versions) {
        this.numbers = numbers;
        this.versions = versions;
    }

    static void read(byte[] row, Unindexed.Pointer visitor) {
        for (ByteBuffer pairs = ByteBuffer.wrap(row); pairs.remaining() >= PAIR_BYTES; ) {
            visitor.accept(pairs.getLong(), pairs.getLong());
        }
    }

    int size() {
        return versions.length;
    }

    long number(int index) {
        return numbers[index];
    }

    byte[] row(int from, int to) {
        ByteBuffer row = ByteBuffer.allocate(PAIR_BYTES * (to - from) + Long.BYTES);
        long newest = 0;
        for (int i = from; i < to; i++) {
            row.putLong(numbers[i]).putLong(versions[i]);
            newest = Math.max(newest, versions[i]);
        }
        return row.putLong(newest).array();
    }
}
