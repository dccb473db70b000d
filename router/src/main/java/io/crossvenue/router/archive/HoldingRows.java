package io.crossvenue.router.archive;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A holding is the sum of three parts: a <b>base</b> that was copied from a peer or left by format 1, <b>counters</b>
 * in the next rows, and the {@link Unindexed} orders. A counter is added to without being read, which is the gain.
 *
 * <p>A copied base may already count orders that have yet to be stored here. They must not be counted again.
 */
final class HoldingRows {
    private final Tables tables;

    /** No base counts an order after this version. While it is being surveyed, that holds only for some of them. */
    private volatile long copiedThrough;

    /** Format 1 did not record {@link #copiedThrough}. This is the next base to look at, until it is known. */
    private byte @Nullable [] surveyFrom;

    HoldingRows(Tables tables) {
        this.tables = tables;
        byte[] known = tables.get(Table.GENERAL, Rows.COPIED_THROUGH);
        surveyFrom = known == null ? Rows.HOLDINGS_START : null;
        copiedThrough = known == null ? 0 : Rows.longAt(known);
    }

    long copiedThrough() {
        return copiedThrough;
    }

    /** What the order adds to its holding. */
    long changeBy(PackedOrder order) {
        long change = order.netYesChange();
        if (change == 0 || (surveyFrom == null && order.version() > copiedThrough)) {
            return change;
        }
        Holding base = base(Rows.holding(order.key().trader(), order.key().contract()));
        return order.version() > base.throughVersion() ? change : 0;
    }

    static Change adding(String trader, String contract, long netYes) {
        return Change.adding(counterOf(Rows.holding(trader, contract)), netYes);
    }

    /** The lowest key above all the rows of this holding. */
    static byte[] after(String trader, String contract) {
        return Rows.above(counterOf(Rows.holding(trader, contract)));
    }

    /** Looks at one more page of the bases, if any are left. */
    void survey(List<Change> changes) {
        if (surveyFrom != null) {
            ArchiveMessage.Holdings page = page(surveyFrom, 0);
            copiedThrough = page.holdings().stream()
                    .mapToLong(held -> held.holding().throughVersion())
                    .reduce(copiedThrough, Math::max);
            surveyFrom = page.next();
            record(changes);
        }
    }

    /** Null if the tables have moved on from these unindexed orders. It takes no lock, so no write holds it up. */
    @Nullable
    Holding read(Unindexed recent, String trader, String contract) {
        byte[] key = Rows.holding(trader, contract);
        long through = recent.through();
        Holding base = base(key);
        long counted = Sizes.of(count(oldCounterOf(key))) + count(counterOf(key));
        // A copied base takes the place of the counters in one write.
        if (!base.equals(base(key)) || indexedThrough() != recent.after) {
            return null;
        }
        long stored = base.netYes() + counted;
        return new Holding(stored + recent.netYes(trader, contract, through), Math.max(through, base.throughVersion()));
    }

    /** Names the trader and contract of each base and counter. */
    void holders(BiConsumer<String, String> visitor) {
        tables.scan(Table.GENERAL, Rows.HOLDINGS_START, Rows.HOLDINGS_END, (row, value) -> {
            Rows.holder(row, visitor);
            return true;
        });
    }

    /** The next holdings for a peer, without the unindexed orders. */
    ArchiveMessage.Holdings page(byte[] from) {
        while (true) {
            long through = indexedThrough();
            ArchiveMessage.Holdings page = page(from, through);
            if (through == indexedThrough()) {
                return page;
            }
        }
    }

    /** Takes those that are newer than the store's own. Every order through the version must have been indexed. */
    void accept(ArchiveMessage.Holdings page, long through, List<Change> changes) {
        long highest = copiedThrough;
        for (ArchiveMessage.Held held : page.holdings()) {
            if (held.holding().throughVersion()
                    > Math.max(through, base(held.key()).throughVersion())) {
                changes.add(new Change(Table.GENERAL, held.key(), Codec.encode(held.holding())));
                changes.add(new Change(Table.GENERAL, oldCounterOf(held.key()), null));
                changes.add(new Change(Table.GENERAL, counterOf(held.key()), null));

                highest = Math.max(highest, held.holding().throughVersion());
            }
        }
        copiedThrough = highest;
        record(changes);
    }

    private void record(List<Change> changes) {
        if (surveyFrom == null) {
            changes.add(new Change(Table.GENERAL, Rows.COPIED_THROUGH, Rows.version(copiedThrough)));
        }
    }

    private ArchiveMessage.Holdings page(byte[] from, long through) {
        List<ArchiveMessage.Held> page = new ArrayList<>();
        byte[][] next = {null};
        tables.scan(Table.GENERAL, from, Rows.HOLDINGS_END, (row, value) -> {
            int zeros = row[row.length - 1] != 0 ? 0 : row[row.length - 2] != 0 ? 1 : 2;
            byte[] key = Arrays.copyOf(row, row.length - zeros);
            Holding part = switch (zeros) {
                case 0 -> Codec.decode(value, Holding.class);
                case 1 -> new Holding(Sizes.of(Tables.count(value)), 0);
                default -> new Holding(Tables.count(value), 0);
            };
            Holding before = new Holding(0, through);
            if (!page.isEmpty() && Arrays.equals(page.get(page.size() - 1).key(), key)) {
                before = page.remove(page.size() - 1).holding();
            } else if (page.size() == OrderStore.PAGE_ROWS) {
                next[0] = key;
                return false;
            }
            return page.add(new ArchiveMessage.Held(
                    key,
                    new Holding(
                            before.netYes() + part.netYes(),
                            Math.max(before.throughVersion(), part.throughVersion()))));
        });
        return new ArchiveMessage.Holdings(through, page, next[0]);
    }

    /** Where format 2 counted whole contracts: the base's key and a zero byte. Nothing is added there any more. */
    private static byte[] oldCounterOf(byte[] base) {
        return Rows.above(base);
    }

    /** Counts hundredths, under the base's key and two zero bytes. */
    private static byte[] counterOf(byte[] base) {
        return Rows.above(oldCounterOf(base));
    }

    private long count(byte[] key) {
        byte[] counter = tables.get(Table.GENERAL, key);
        return counter == null ? 0 : Tables.count(counter);
    }

    private long indexedThrough() {
        return Unindexed.stored(tables).after;
    }

    private Holding base(byte[] key) {
        byte[] base = tables.get(Table.GENERAL, key);
        return base == null ? Holding.NONE : Codec.decode(base, Holding.class);
    }
}
