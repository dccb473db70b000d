package io.crossvenue.router.archive;

import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.execution.ExecutionTally;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import java.util.ArrayList;
import java.util.List;

/** Gathers a few milliseconds' worth of an execution report. It takes a {@link SummedRun}'s sums where it can, and otherwise reads orders. */
final class ExecutionSlice {
    /** Work is counted in orders read. */
    private static final int WORK_MAX = 2_000;

    private static final int RUN_WORK = 10;
    private static final int SUM_BYTES_PER_WORK = 200;

    private final Tables tables;
    private final OrderStore store;
    private final ExecutionQuery query;
    private final long lastVersion;
    private final ExecutionTally tally;
    private final List<byte[]> parts = new ArrayList<>();
    private long through;
    private int work;

    ExecutionSlice(Tables tables, OrderStore store, ExecutionQuery query, long lastVersion) {
        this.tables = tables;
        this.store = store;
        this.query = query;
        this.lastVersion = lastVersion;
        tally = new ExecutionTally(query);
    }

    FinishedOrders.Tallied after(long version) {
        through = version;
        while (through < lastVersion && work < WORK_MAX) {
            SummedRun run = SummedRun.endingAfter(tables, through);
            work += RUN_WORK;
            if (run == null || run.last() > lastVersion) {
                readOrdersThrough(lastVersion);
            } else if (run.after() > through) {
                readOrdersThrough(run.after());
            } else if (run.after() == through && through >= store.position().removedThrough() && take(run)) {
                through = run.last();
            } else {
                readOrdersThrough(run.last());
            }
        }
        parts.add(tally.packed());
        return new FinishedOrders.Tallied(parts, through);
    }

    /**
     * One long-lived order makes a run overlap a span that the rest are outside, or the reverse. So it reads only the few on one
     * side. It returns false, and has added nothing, if there are many on both.
     */
    private boolean take(SummedRun run) {
        List<Long> inside = new ArrayList<>();
        List<Long> outside = new ArrayList<>();
        boolean all = query.covers(run.earliestMicros()) && query.covers(run.latestMicros());
        boolean none = run.latestMicros() < query.fromMicros() || run.earliestMicros() >= query.toMicros();
        if (!all && !none) {
            work += 10 * RUN_WORK;
            if (!run.divide(tables, query, inside, outside) || Math.min(inside.size(), outside.size()) > WORK_MAX) {
                return false;
            }
        }
        if (!all && inside.size() <= outside.size()) {
            inside.forEach(this::addIfKept);
        } else if (!addSumsWithout(run, outside)) {
            return false;
        }
        run.corrected().forEach(this::addIfKept);
        return true;
    }

    private boolean addSumsWithout(SummedRun run, List<Long> versions) {
        ExecutionTally surplus = new ExecutionTally(query);
        for (long version : versions) {
            Order order = store.inVersion(version);
            if (order == null) {
                return false;
            }
            surplus.takeOut(order);
        }
        byte[] sums = run.sumsBy(tables, query.by());
        if (sums == null) {
            return false;
        }
        parts.add(sums);
        parts.add(surplus.packed());
        work += versions.size() + sums.length / SUM_BYTES_PER_WORK;
        return true;
    }

    private void addIfKept(long version) {
        Order order = store.inVersion(version);
        if (order != null) {
            tally.add(order, store::inVersion);
        }
        work++;
    }

    private void readOrdersThrough(long end) {
        long skipped = store.skipEnteredOutside(through, query.fromMicros(), query.toMicros());
        List<Order> orders = skipped < end ? store.after(skipped, WORK_MAX) : List.of();
        orders.stream().filter(order -> order.version() <= end).forEach(order -> tally.add(order, store::inVersion));
        through = orders.isEmpty()
                ? end
                : Math.min(end, orders.get(orders.size() - 1).version());
        work += orders.size();
    }
}
