package io.crossvenue.router.archive;

import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stored orders after one version and through another, whose figures for the execution report have been added up. Its rows are
 * this head, the sums for each grouping, and each summed order's time of entry.
 *
 * @param corrected the versions that are not in the sums, since what each adds depends on whether the one before it is still kept
 */
record SummedRun(long after, long last, long earliestMicros, long latestMicros, List<Long> corrected) {
    private static final char HEAD = 'h';
    private static final char ENTRY_TIMES = 'e';
    private static final String PARTS = "hevtc";

    static boolean sums(Order order) {
        return order.supersedes() == 0;
    }

    /** The first run that ends after this version. */
    static @Nullable SummedRun endingAfter(Tables tables, long version) {
        List<SummedRun> first = new ArrayList<>();
        tables.scan(Table.GENERAL, Rows.sums(HEAD, version + 1), Rows.sums(HEAD, Long.MAX_VALUE), (key, row) -> {
            ByteReader in = new ByteReader(row);
            first.add(new SummedRun(
                    in.number(), Rows.numberIn(key), in.signed(), in.signed(), in.list(ByteReader::number)));
            return false;
        });
        return first.isEmpty() ? null : first.get(0);
    }

    static void deleteThrough(Tables tables, long version, List<Change> changes) {
        tables.scan(Table.GENERAL, Rows.sums(HEAD, 0), Rows.sums(HEAD, version + 1), (key, row) -> {
            PARTS.chars()
                    .forEach(part ->
                            changes.add(new Change(Table.GENERAL, Rows.sums((char) part, Rows.numberIn(key)), null)));
            return true;
        });
    }

    /** Null if the run has just been deleted. */
    byte @Nullable [] sumsBy(Tables tables, ExecutionQuery.By by) {
        return tables.get(Table.GENERAL, Rows.sums(partOf(by), last));
    }

    /** Divides the summed orders' versions by whether the query covers them. It returns false if the run has just been deleted. */
    boolean divide(Tables tables, ExecutionQuery query, List<Long> inside, List<Long> outside) {
        byte[] row = tables.get(Table.GENERAL, Rows.sums(ENTRY_TIMES, last));
        if (row == null) {
            return false;
        }
        ByteReader in = new ByteReader(row);
        long version = after;
        long micros = 0;
        for (long step = in.number(); step > 0; step = in.number()) {
            version += step;
            micros += in.signed();
            (query.covers(micros) ? inside : outside).add(version);
        }
        return true;
    }

    private static char partOf(ExecutionQuery.By by) {
        return switch (by) {
            case VENUE -> 'v';
            case TRADER -> 't';
            case CONTRACT -> 'c';
        };
    }

    /** It is shown a run's orders, lowest version first. */
    static final class Builder {
        final long after;

        private final List<Long> corrected = new ArrayList<>();
        private final LongSummaryStatistics entered = new LongSummaryStatistics();

        /** Each version and time is written as its difference from the one before, and a 0 ends them. */
        private final ByteWriter entryTimes = new ByteWriter(Long.BYTES);

        private long last;
        private long lastSummed;
        private long lastMicros;

        Builder(long after) {
            this.after = after;
            last = after;
            lastSummed = after;
        }

        int size() {
            return corrected.size() + (int) entered.getCount();
        }

        long last() {
            return last;
        }

        void add(Order order) {
            last = order.version();
            if (sums(order)) {
                entryTimes.number(last - lastSummed).signed(order.createdAtMicros() - lastMicros);
                lastSummed = last;
                lastMicros = order.createdAtMicros();
                entered.accept(lastMicros);
            } else {
                corrected.add(last);
            }
        }

        void writeTo(List<Change> changes, Function<ExecutionQuery.By, byte[]> sums) {
            ByteWriter head = new ByteWriter(Long.BYTES)
                    .number(after)
                    .signed(entered.getMin())
                    .signed(entered.getMax())
                    .list(corrected, ByteWriter::number);
            changes.add(row(HEAD, head.toBytes()));
            changes.add(row(ENTRY_TIMES, entryTimes.number(0).toBytes()));
            for (ExecutionQuery.By by : ExecutionQuery.By.values()) {
                changes.add(row(partOf(by), sums.apply(by)));
            }
        }

        private Change row(char part, byte[] value) {
            return new Change(Table.GENERAL, Rows.sums(part, last), value);
        }
    }
}
