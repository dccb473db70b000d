package io.crossvenue.core.execution;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** One row of the report. All of it is sums, so rows can be added in any order, and a correction is a difference. */
@SuppressWarnings("EnumOrdinal") // The sums are never stored.
public final class ExecutionFigures {
    private static final int MEASURES = Measure.values().length;

    private final long[] sums = new long[MEASURES];
    private final NavigableMap<Long, Long> answerTimes = new TreeMap<>();
    private final NavigableMap<Long, Long> doneTimes = new TreeMap<>();

    /** What is summed. The OpenAPI document says what each means. */
    public enum Measure {
        ORDERS,
        ASKED,
        FILLED,
        FEES_MICROS,
        TAKEN,
        SLIPPAGE_MICROS,
        COMPARED,
        SAVING_MICROS,
        CHILDREN,
        REJECTS,
        MISSES,
        LOST
    }

    /** A row on its way to another router. The maps count times, in microseconds. */
    public record Packed(List<Long> sums, Map<Long, Long> answerTimes, Map<Long, Long> doneTimes) {}

    public long sum(Measure measure) {
        return sums[measure.ordinal()];
    }

    /** From a child's saving to its venue's first word. Empty if no child has had one. */
    public OptionalLong answerMicros(int percentile) {
        return percentile(answerTimes, percentile);
    }

    /** From an {@code ioc} order's entry to its end. */
    public OptionalLong doneMicros(int percentile) {
        return percentile(doneTimes, percentile);
    }

    void add(Measure measure, long amount) {
        sums[measure.ordinal()] += amount;
    }

    void answered(long micros, long count) {
        answerTimes.merge(toTwoDigits(micros), count, Long::sum);
    }

    void done(long micros, long count) {
        doneTimes.merge(toTwoDigits(micros), count, Long::sum);
    }

    void add(Packed other) {
        Arrays.setAll(sums, index -> sums[index] + other.sums.get(index));
        other.answerTimes.forEach(this::answered);
        other.doneTimes.forEach(this::done);
    }

    Packed packed() {
        return new Packed(Arrays.stream(sums).boxed().toList(), answerTimes, doneTimes);
    }

    /** Rounding bounds the number of different times. One can be negative if a leader with a slower clock took over. */
    private static long toTwoDigits(long micros) {
        long unit = 1;
        while (micros / unit >= 100) {
            unit *= 10;
        }
        return Math.max(0, micros / unit * unit);
    }

    private static OptionalLong percentile(NavigableMap<Long, Long> times, int percentile) {
        long left = (times.values().stream().mapToLong(Long::longValue).sum() * percentile + 99) / 100;
        for (Map.Entry<Long, Long> time : times.entrySet()) {
            left -= time.getValue();
            if (left <= 0 && time.getValue() > 0) {
                return OptionalLong.of(time.getKey());
            }
        }
        return OptionalLong.empty();
    }
}
