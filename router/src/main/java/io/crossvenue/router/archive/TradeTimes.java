package io.crossvenue.router.archive;

import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.util.List;
import java.util.Objects;

/**
 * The time of the latest trade in each block of versions, which lets an export pass over blocks. The times need not
 * rise, so no clock of a router or a venue can hide a trade. An instance gathers the changes of one write.
 */
final class TradeTimes {
    /** A block is a few thousand orders. */
    private static final int BLOCK_BITS = 14;

    private final Tables tables;
    private final List<Change> changes;
    private long block;
    private long latestMicros = PackedOrder.NO_TRADE;

    TradeTimes(Tables tables, List<Change> changes) {
        this.tables = tables;
        this.changes = changes;
    }

    /** An earlier release kept no times, so the orders that it stored are never skipped. */
    static void begin(Tables tables, ArchivePosition position) {
        if (tables.get(Table.GENERAL, Rows.TIMED_AFTER) == null) {
            tables.write(List.of(new Change(Table.GENERAL, Rows.TIMED_AFTER, Rows.version(position.through()))));
        }
    }

    void add(PackedOrder order) {
        if (order.version() >> BLOCK_BITS != block) {
            endBlock();
            block = order.version() >> BLOCK_BITS;
        }
        latestMicros = Math.max(latestMicros, order.lastTradeMicros());
    }

    void endBlock() {
        if (latestMicros != PackedOrder.NO_TRADE) {
            byte[] stored = tables.get(Table.GENERAL, Rows.tradeTime(block));
            if (stored == null || Rows.longAt(stored) < latestMicros) {
                changes.add(new Change(Table.GENERAL, Rows.tradeTime(block), Rows.version(latestMicros)));
            }
        }
        latestMicros = PackedOrder.NO_TRADE;
    }

    /** Removes the rows of the blocks that end between these versions. */
    void remove(long after, long through) {
        if (after >> BLOCK_BITS < through >> BLOCK_BITS) {
            tables.scan(
                    Table.GENERAL,
                    Rows.tradeTime(after >> BLOCK_BITS),
                    Rows.tradeTime(through >> BLOCK_BITS),
                    (key, micros) -> changes.add(new Change(Table.GENERAL, key, null)));
        }
    }

    /** A version up to which no order after {@code after} traded at or since the time. */
    static long skip(Tables tables, ArchivePosition position, long after, long micros) {
        long timedAfter = Rows.longAt(Objects.requireNonNull(tables.get(Table.GENERAL, Rows.TIMED_AFTER)));
        if (Math.max(after, position.removedThrough()) < timedAfter) {
            return after;
        }
        // The last order is not skipped, so that a reader's cursor reaches the end and the next search is short.
        long[] skipped = {position.through() - 1};
        tables.scan(
                Table.GENERAL, Rows.tradeTime(after >> BLOCK_BITS), Rows.tradeTime(Long.MAX_VALUE), (key, latest) -> {
                    if (Rows.longAt(latest) < micros) {
                        return true;
                    }
                    skipped[0] = Math.min(skipped[0], (Rows.numberIn(key) << BLOCK_BITS) - 1);
                    return false;
                });
        return Math.max(after, skipped[0]);
    }
}
