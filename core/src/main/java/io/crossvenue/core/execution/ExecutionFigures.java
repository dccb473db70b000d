package io.crossvenue.core.execution;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import java.util.Arrays;
import java.util.OptionalLong;

/** One row of the report. All of it is sums, so rows can be added in any order, and a correction is a difference. */
@SuppressWarnings("EnumOrdinal") // See Measure.
public final class ExecutionFigures {
    private static final int MEASURES = Measure.values().length;
    private static final int FIRST_SLICED = Measure.SLICED.ordinal();

    private final long[] sums = new long[MEASURES];
    private final TimeCounts answerTimes = new TimeCounts();
    private final TimeCounts doneTimes = new TimeCounts();

    /** What is summed. The OpenAPI document says what each means. Archives store the sums in this order, so any change needs a new folder version. */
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
        LOST,
        SLICED,
        SLICED_COST_MICROS
    }

    public long sum(Measure measure) {
        return sums[measure.ordinal()];
    }

    /** From a child's saving to its venue's first word. Empty if no child has had one. */
    public OptionalLong answerMicros(int percentile) {
        return answerTimes.percentile(percentile);
    }

    /** From an {@code ioc} order's entry to its end. */
    public OptionalLong doneMicros(int percentile) {
        return doneTimes.percentile(percentile);
    }

    void add(Measure measure, long amount) {
        sums[measure.ordinal()] += amount;
    }

    void answered(long micros, long count) {
        answerTimes.add(micros, count);
    }

    void done(long micros, long count) {
        doneTimes.add(micros, count);
    }

    boolean isEmpty() {
        return Arrays.stream(sums).allMatch(sum -> sum == 0);
    }

    /** Adds what another row has written. */
    void add(ByteReader in) {
        for (int i = 0; i < FIRST_SLICED; i++) {
            sums[i] += in.signed();
        }
        answerTimes.add(in);
        doneTimes.add(in);
    }

    void write(ByteWriter out) {
        for (int i = 0; i < FIRST_SLICED; i++) {
            out.signed(sums[i]);
        }
        answerTimes.write(out);
        doneTimes.write(out);
    }

    boolean hasSliced() {
        return sum(Measure.SLICED) != 0 || sum(Measure.SLICED_COST_MICROS) != 0;
    }

    void addSliced(ByteReader in) {
        add(Measure.SLICED, in.signed());
        add(Measure.SLICED_COST_MICROS, in.signed());
    }

    void writeSliced(ByteWriter out) {
        out.signed(sum(Measure.SLICED)).signed(sum(Measure.SLICED_COST_MICROS));
    }
}
