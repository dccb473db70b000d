package io.crossvenue.lab.audit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Every value, kept so that ranks are exact. */
final class Samples {
    private long[] values = {};
    private int count;

    void add(long value) {
        if (count == values.length) {
            values = Arrays.copyOf(values, 16 + count + count / 2);
        }
        values[count++] = value;
    }

    int count() {
        return count;
    }

    long[] sorted() {
        values = Arrays.copyOf(values, count);
        Arrays.sort(values);
        return values;
    }

    /** Of values in microseconds. Null if there are none. */
    Report.@Nullable Times times() {
        return count == 0 ? null : Report.Times.of(sorted());
    }
}
