package io.crossvenue.lab.audit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Every value, kept so that ranks are exact. */
final class Samples {
    private long[] values = new long[16];
    private int count;

    void add(long value) {
        if (count == values.length) {
            values = Arrays.copyOf(values, count + count / 2);
        }
        values[count++] = value;
    }

    int count() {
        return count;
    }

    long[] sorted() {
        values = values.length == count || count < 2 ? values : Arrays.copyOf(values, count);
        Arrays.sort(values, 0, count);
        return values.length == count ? values : Arrays.copyOf(values, count);
    }

    /** Of microseconds, in milliseconds, by nearest rank. Null if there are none. */
    Report.@Nullable Times times() {
        long[] micros = sorted();
        return count == 0
                ? null
                : new Report.Times(at(micros, 500), at(micros, 990), at(micros, 999), at(micros, 1000));
    }

    private static double at(long[] sorted, long perMille) {
        return (double) sorted[(int) ((sorted.length * perMille + 999) / 1000 - 1)] / 1000;
    }
}
