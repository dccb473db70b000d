package io.crossvenue.api.metrics;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Percentiles for each of the last ten minutes' seconds. Any thread may record, without waiting. */
public final class LatencySeries {
    private static final long KEPT_MICROS = TimeUnit.MINUTES.toMicros(10);

    private final Recorder recorder = new Recorder(2);
    private final Deque<Point> points = new ArrayDeque<>();
    private @Nullable Histogram spare;

    /** The second that ended at a time. */
    public record Point(long atMicros, long orders, long p50Micros, long p99Micros, long maxMicros) {}

    void record(long micros) {
        recorder.recordValue(micros);
    }

    /** Call once a second. */
    public synchronized void endSecond(long wallMicros) {
        Histogram second = recorder.getIntervalHistogram(spare);
        spare = second;
        if (second.getTotalCount() > 0) {
            points.add(new Point(
                    wallMicros,
                    second.getTotalCount(),
                    second.getValueAtPercentile(50),
                    second.getValueAtPercentile(99),
                    second.getMaxValue()));
        }
        points.removeIf(point -> Math.abs(wallMicros - point.atMicros()) >= KEPT_MICROS);
    }

    public synchronized List<Point> points() {
        return List.copyOf(points);
    }
}
