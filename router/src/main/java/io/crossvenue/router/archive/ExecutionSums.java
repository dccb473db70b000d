package io.crossvenue.router.archive;

import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.execution.ExecutionTally;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Writes the execution report's sums for each {@link SummedRun}, some time after its orders. A report reads whichever orders have no
 * sums, so nothing waits for these rows. Use it on the writing thread. See journal/finding-orders.md.
 */
final class ExecutionSums {
    static final int RUN_ORDERS = 32_000;

    private static final long PAUSE_MIN_NS = 200_000_000;
    private static final long PAUSE_MAX_NS = 5_000_000_000L;
    private static final int PAUSE_FOR_EACH_NS = 50;

    /** New orders wait for the writing thread for one such step at most. */
    private static final int STEP_ORDERS = 1_000;

    private final Tables tables;
    private final OrderSeries series;
    private final Map<ExecutionQuery.By, ExecutionTally> tallies = new EnumMap<>(ExecutionQuery.By.class);
    private SummedRun.Builder run;

    /** At least this many orders are in no written run. Once a run is written, they are counted again. */
    private volatile int waiting;

    private volatile boolean counted;
    private volatile boolean metDamage;

    ExecutionSums(Tables tables, OrderSeries series, long removedThrough) {
        this.tables = tables;
        this.series = series;
        byte[] through = tables.get(Table.GENERAL, Rows.SUMMED_THROUGH);
        begin(through == null ? 0 : Rows.longAt(through));
        step(removedThrough, RUN_ORDERS);
    }

    /**
     * Keeps the summing to 2% of a core. A step's time includes its waits, so a router that is short of CPU sums less, and
     * catches up when it is quiet.
     */
    static long pauseAfterNs(long stepNs) {
        return Math.max(PAUSE_MIN_NS, Math.min(PAUSE_MAX_NS, PAUSE_FOR_EACH_NS * stepNs));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes.
    void stored(int orders) {
        waiting += orders;
    }

    /** Any thread may ask. */
    boolean isBehind() {
        return !metDamage && (!counted || waiting >= RUN_ORDERS);
    }

    /** A damaged store is given up whole, which only {@link Scrub} knows to be safe. So damage just ends the summing. */
    void step(long removedThrough, int runOrders) {
        try {
            sumSome(removedThrough, runOrders);
        } catch (Tables.Damaged e) {
            metDamage = true;
        }
    }

    /** A run is begun only once all its orders are there, so that its sums are in memory only briefly. */
    private void sumSome(long removedThrough, int runOrders) {
        if (run.last() < removedThrough) {
            begin(removedThrough);
        }
        if (!counted) {
            int[] found = {0};
            series.ordersAfter(run.after, (row, i) -> ++found[0] < runOrders);
            waiting = found[0];
            counted = true;
        } else if (waiting >= runOrders) {
            int wanted = Math.min(runOrders, run.size() + STEP_ORDERS);
            series.ordersAfter(run.last(), (row, i) -> {
                add(row.order(i));
                return run.size() < wanted;
            });
            if (run.size() == runOrders) {
                write(removedThrough);
                begin(run.last());
            } else if (run.size() < wanted) {
                begin(run.after); // There are fewer orders than were counted.
            }
        }
    }

    private void begin(long after) {
        run = new SummedRun.Builder(after);
        for (ExecutionQuery.By by : ExecutionQuery.By.values()) {
            tallies.put(by, new ExecutionTally(ExecutionQuery.ofAll(by)));
        }
        counted = false;
    }

    private void add(Order order) {
        run.add(order);
        if (SummedRun.sums(order)) {
            ExecutionTally.addToEach(tallies.values(), order);
        }
    }

    /** It also deletes the runs whose orders have been removed. */
    private void write(long removedThrough) {
        List<Change> changes = new ArrayList<>();
        SummedRun.deleteThrough(tables, removedThrough, changes);
        run.writeTo(changes, by -> Objects.requireNonNull(tallies.get(by)).packed());
        changes.add(new Change(Table.GENERAL, Rows.SUMMED_THROUGH, Rows.version(run.last())));
        tables.write(changes);
    }
}
