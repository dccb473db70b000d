package io.crossvenue.router.archive;

import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderTraits;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Tells which stored orders may match a filter, by reading twelve bytes of each, newest first. So any mix of fields can be searched,
 * and no order needs a row of its own. A search takes the unwritten rows first, so it misses none that are written meanwhile.
 */
final class OrderSieve {
    /** One search reads about this much, so that other reads of the archive wait only a few milliseconds. */
    private static final int SEARCH_BYTES = 3 << 20;

    /** Fetching a row costs about as much as so many bytes in it. */
    private static final int ROW_BYTES = 1 << 10;

    /** Summarising a block costs as much as reading it, so one search does that for only a fifth of those that it reads. */
    private static final int SUMMARIES_PER_SEARCH = 48;

    static final long CATCH_UP_PAUSE_NS = 20_000_000;
    private static final int CATCH_UP_ORDERS = 4_096;
    private static final int SWEEP_EVERY = 50_000;

    private final Tables tables;
    private final SieveSummaries summaries = new SieveSummaries();
    private volatile SieveRows unwritten = new SieveRows();

    /** An earlier release stored the orders between these versions, and they have no rows yet. */
    private volatile long lacksAfter;

    private final long lacksThrough;
    private long removedSinceSweep;

    /** Numbers, highest first. They include every match from {@code restBelow} up. */
    record Candidates(NavigableSet<Long> numbers, long restBelow) {}

    /** Every order after {@code indexedThrough} must then be added. */
    OrderSieve(Tables tables, long indexedThrough) {
        this.tables = tables;
        byte[] lacking = tables.get(Table.GENERAL, Rows.UNSIEVED);
        lacksAfter = lacking == null ? 0 : Rows.longAt(lacking);
        lacksThrough = lacking == null ? indexedThrough : Rows.numberIn(lacking);
    }

    void add(PackedOrder order) {
        unwritten.add(order);
    }

    /** Call {@link #written} once these changes have been made. */
    void writeTo(List<Change> changes) {
        unwritten.writeTo(changes);
        changes.add(lacking(lacksAfter));
    }

    void written() {
        summaries.written(unwritten.blockNumbers());
        unwritten = new SieveRows();
    }

    boolean isBehind() {
        return lacksAfter < lacksThrough;
    }

    /** Makes the rows of some more of an earlier release's orders. */
    void catchUp(OrderSeries series, long removedThrough) {
        SieveRows rows = new SieveRows();
        long[] last = {0};
        series.ordersAfter(Math.max(lacksAfter, removedThrough), (row, i) -> {
            last[0] = row.version(i);
            if (last[0] <= lacksThrough) {
                rows.add(row.packed(i));
            }
            return last[0] < lacksThrough && rows.size() < CATCH_UP_ORDERS;
        });
        long reached = rows.size() < CATCH_UP_ORDERS ? lacksThrough : last[0];
        List<Change> changes = new ArrayList<>(List.of(lacking(reached)));
        rows.writeTo(changes);
        tables.write(changes);
        lacksAfter = reached;
    }

    /** Looks at the numbers below {@code before} and from {@code lowest} up, until it has about as many as are wanted. */
    Candidates search(OrderFilter filter, long before, long lowest, int wanted, int shards) {
        long highestBlock = (before - 1) >> SieveRows.BLOCK_BITS;
        long lowestBlock = lowest >> SieveRows.BLOCK_BITS;
        Search search = new Search(filter, before, lowest, wanted, unwritten.blocks(lowestBlock, highestBlock));
        long writes = summaries.writes();
        for (long from = highestBlock; from >= lowestBlock; ) {
            from = siftWritten(search, from, lowestBlock, shards);
        }
        search.made.forEach((block, summary) -> summaries.offer(block, summary, writes, shards));
        search.siftUnwrittenFrom(0);
        return new Candidates(search.numbers.descendingSet(), search.restBelow);
    }

    /** Reads down to a block that its summary rules out. Returns the block to go on from, or -1 at the end. */
    private long siftWritten(Search search, long highestBlock, long lowestBlock, int shards) {
        long[] goOnFrom = {-1};
        tables.scan(Table.GENERAL, Rows.sieve(highestBlock, 0), Rows.sieve(lowestBlock, Long.MAX_VALUE), (key, row) -> {
            long block = Rows.blockInSieve(key);
            if (block != search.lastWrittenBlock) {
                long next = summaries.skip(block, search.filter, search.traits);
                if (next < block) {
                    goOnFrom[0] = next;
                    return false;
                }
            }
            if (!search.siftUnwrittenFrom(block) || !search.sift(block, row)) {
                return false;
            }
            // A summary must begin with its block's first row.
            if (block != search.lastWrittenBlock
                    && search.made.size() < SUMMARIES_PER_SEARCH
                    && summaries.wants(block, shards)) {
                search.made.put(block, new SieveSummaries.Summary());
            }
            search.lastWrittenBlock = block;
            SieveSummaries.Summary summary = search.made.get(block);
            if (summary != null) {
                summary.addRow(row);
            }
            return true;
        });
        return goOnFrom[0];
    }

    /** This version or a later one, such that no order in between entered in the span. */
    long skipEnteredOutside(long after, long through, long fromMicros, long toMicros) {
        if (isBehind()) {
            return after;
        }
        long[] skipped = {through};
        Predicate<byte[]> outside = bytes -> {
            ByteBuffer row = ByteBuffer.wrap(bytes);
            boolean overlaps = row.getLong(0) < toMicros && row.getLong(Long.BYTES) >= fromMicros;
            skipped[0] = overlaps ? Math.min(skipped[0], Rows.numberIn(bytes) - 1) : skipped[0];
            return !overlaps;
        };
        for (byte[] row : unwritten.stretches().tailMap(after, false).values()) {
            if (!outside.test(row)) {
                break;
            }
        }
        tables.scan(
                Table.GENERAL, Rows.stretch(after + 1), Rows.stretch(Long.MAX_VALUE), (key, row) -> outside.test(row));
        return Math.max(after, skipped[0]);
    }

    /** Now and then deletes the rows whose orders have all been removed. Searches ignore such rows, so this only frees space. */
    void sweep(ArchivePosition position, int justRemoved, List<Change> changes) {
        if (removedSinceSweep >= (justRemoved < OrderStore.PAGE_ROWS ? 1 : SWEEP_EVERY)) {
            removedSinceSweep = 0;
            Tables.Visitor deleteOld = (key, row) ->
                    Rows.numberIn(key) > position.removedThrough() || changes.add(new Change(Table.GENERAL, key, null));
            tables.scan(Table.GENERAL, Rows.stretch(0), Rows.stretch(position.removedThrough() + 1), deleteOld);
            tables.scan(
                    Table.GENERAL,
                    Rows.sieve(position.highestRemoved() >> SieveRows.BLOCK_BITS, 0),
                    Rows.sieve(0, Long.MAX_VALUE),
                    deleteOld);
        }
        removedSinceSweep += justRemoved;
    }

    private Change lacking(long after) {
        return new Change(
                Table.GENERAL,
                Rows.UNSIEVED,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(after)
                        .putLong(lacksThrough)
                        .array());
    }

    /** It is shown rows from the highest block down, and stops only between two blocks. */
    private static final class Search {
        final NavigableSet<Long> numbers = new TreeSet<>();
        final Map<Long, SieveSummaries.Summary> made = new HashMap<>();
        long restBelow;
        long lastWrittenBlock = -1;

        private final OrderFilter filter;
        private final OrderTraits traits;
        private final long before;
        private final int wanted;
        private final Deque<Map.Entry<Long, byte[]>> unwritten;
        private long lastBlock;
        private int bytes;
        private boolean stopped;

        Search(OrderFilter filter, long before, long lowest, int wanted, Deque<Map.Entry<Long, byte[]>> unwritten) {
            this.filter = filter;
            this.before = before;
            this.wanted = wanted;
            this.unwritten = unwritten;
            traits = new OrderTraits(filter);
            restBelow = lowest;
        }

        boolean siftUnwrittenFrom(long block) {
            while (!stopped && !unwritten.isEmpty() && unwritten.getFirst().getKey() >= block) {
                Map.Entry<Long, byte[]> next = unwritten.remove();
                sift(next.getKey(), next.getValue());
            }
            return !stopped;
        }

        boolean sift(long block, byte[] stored) {
            if (block != lastBlock && (bytes >= SEARCH_BYTES || numbers.size() >= wanted)) {
                stopped = true;
                restBelow = (block + 1) << SieveRows.BLOCK_BITS;
                return false;
            }
            lastBlock = block;
            bytes += ROW_BYTES + stored.length;
            ByteBuffer row = ByteBuffer.wrap(stored);
            if (filter.overlaps(row.getLong(0), row.getLong(Long.BYTES))) {
                int idMask = filter.clientOrderId().isEmpty() ? 0 : ~SieveRows.PLACE;
                int id = SieveRows.idBits(filter.clientOrderId()) & idMask;
                for (int at = SieveRows.TIMES_BYTES; at < stored.length; at += SieveRows.ENTRY_BYTES) {
                    int idAndPlace = row.getInt(at + Long.BYTES);
                    long number = (block << SieveRows.BLOCK_BITS) + (idAndPlace & SieveRows.PLACE);
                    if ((idAndPlace & idMask) == id
                            && traits.mayMatch(row.getLong(at))
                            && number < before
                            && number >= restBelow) {
                        numbers.add(number);
                    }
                }
            }
            return true;
        }
    }
}
