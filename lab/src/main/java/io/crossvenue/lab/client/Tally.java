package io.crossvenue.lab.client;

import io.crossvenue.lab.traffic.PlannedOrder;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Running totals, for showing progress. The figures that count come from the audit. */
public final class Tally {
    private final Histogram recentMicros = new Histogram(2);
    private long sent;
    private long ended;
    private long refused;

    public long sentCount() {
        return sent;
    }

    /** A copy for another thread, which takes the recent times with it. */
    public Tally take() {
        Tally copy = new Tally();
        copy.add(this);
        recentMicros.reset();
        return copy;
    }

    public void add(Tally other) {
        sent += other.sent;
        ended += other.ended;
        refused += other.refused;
        recentMicros.add(other.recentMicros);
    }

    void sent() {
        sent++;
    }

    /** Less than 0 when an order that was turned down proves to have been saved by another attempt. */
    void gaveUp(int orders) {
        refused += orders;
    }

    void ended(PlannedOrder order, long nowMicros) {
        ended++;
        if (order.terms().immediate()) {
            recentMicros.recordValue(Math.max(0, nowMicros - order.dueMicros()));
        }
    }

    /** The totals, and the times to done since the last call. */
    public String progress() {
        String totals = String.format(
                Locale.ROOT, "%,d sent, %,d open, %,d turned down", sent, sent - ended - refused, refused);
        if (recentMicros.getTotalCount() == 0) {
            return totals;
        }
        String times = String.format(
                Locale.ROOT,
                "; ioc done in %.1f ms (p50), %.1f ms (p99)",
                recentMicros.getValueAtPercentile(50) / 1e3,
                recentMicros.getValueAtPercentile(99) / 1e3);
        recentMicros.reset();
        return totals + times;
    }
}
