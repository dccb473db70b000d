package io.crossvenue.core.execution;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import java.util.Arrays;
import java.util.OptionalLong;

/** A histogram of times, each cut to its first two digits. It is sparse, because a report can have 200,000 rows. */
final class TimeCounts {
    private static final int BUCKETS_PER_DECADE = 90;

    private short[] buckets = {};
    private long[] counts = {};
    private int size;

    /** A time can be negative if a leader with a slower clock took over. It then counts as 0. */
    void add(long micros, long count) {
        int decades = 0;
        long digits = Math.max(0, micros);
        for (; digits >= 100; digits /= 10) {
            decades++;
        }
        addAt(0, (short) (BUCKETS_PER_DECADE * decades + (int) digits), count);
    }

    /** Adds what another has written. */
    void add(ByteReader in) {
        int bucket = 0;
        int next = 0;
        for (int left = in.count(); left > 0; left--) {
            bucket += in.intNumber();
            next = addAt(next, (short) bucket, in.signed()) + 1;
        }
    }

    void write(ByteWriter out) {
        out.number(size);
        for (int i = 0; i < size; i++) {
            out.number(i == 0 ? buckets[0] : buckets[i] - buckets[i - 1]).signed(counts[i]);
        }
    }

    OptionalLong percentile(int percentile) {
        long left = (Arrays.stream(counts, 0, size).sum() * percentile + 99) / 100;
        for (int i = 0; i < size; i++) {
            left -= counts[i];
            if (left <= 0 && counts[i] > 0) {
                return OptionalLong.of(microsOf(buckets[i]));
            }
        }
        return OptionalLong.empty();
    }

    private static long microsOf(int bucket) {
        return bucket < 100 ? bucket : 10 * microsOf(bucket - BUCKETS_PER_DECADE);
    }

    /** Returns the bucket's place, which is known to be {@code first} or later. */
    private int addAt(int first, short bucket, long count) {
        int place =
                first < size && buckets[first] == bucket ? first : Arrays.binarySearch(buckets, first, size, bucket);
        if (place < 0) {
            place = -place - 1;
            if (size == buckets.length) {
                buckets = Arrays.copyOf(buckets, 2 * size + 2);
                counts = Arrays.copyOf(counts, buckets.length);
            }
            System.arraycopy(buckets, place, buckets, place + 1, size - place);
            System.arraycopy(counts, place, counts, place + 1, size - place);
            buckets[place] = bucket;
            counts[place] = 0;
            size++;
        }
        counts[place] += count;
        return place;
    }
}
