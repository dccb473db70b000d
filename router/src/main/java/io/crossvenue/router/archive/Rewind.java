package io.crossvenue.router.archive;

import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.PackedOrder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** A store as it stood at an earlier version, after which it must have every order. Use it on the writing thread. */
final class Rewind {
    private static final int ORDERS_FOR_EACH_INDEX = 50_000;

    private final OrderStore store;
    private final long version;
    /** What the later orders add to each holding, by its row. */
    private final Map<ByteBuffer, Long> later = new HashMap<>();

    Rewind(OrderStore store, long version) {
        this.store = store;
        this.version = version;
        store.index();
        store.series().ordersAfter(version, (row, i) -> {
            PackedOrder order = row.packed(i);
            later.merge(
                    ByteBuffer.wrap(
                            Rows.holding(order.key().trader(), order.key().contract())),
                    order.netYesChange(),
                    Long::sum);
            return true;
        });
    }

    /** The holdings can be taken back only by the orders that they count. */
    static boolean isPossible(OrderStore store, long version) {
        return version > 0 && version >= store.position().wholeAfter() && store.countedThrough() == store.through();
    }

    /** Some holdings as they stood at this version, or as near to it as the store can tell. */
    static ArchiveMessage.Holdings holdingsAt(OrderStore store, long version, byte[] from) {
        long earliest = Math.max(version, store.position().wholeAfter());
        return isPossible(store, earliest) ? new Rewind(store, earliest).holdingsPage(from) : store.holdingsPage(from);
    }

    private ArchiveMessage.Holdings holdingsPage(byte[] from) {
        ArchiveMessage.Holdings page = store.holdingsPage(from);
        return new ArchiveMessage.Holdings(
                version, page.holdings().stream().map(this::before).toList(), page.next());
    }

    /** Fills an empty store, which is of no use until this returns. */
    void copyTo(OrderStore copy) {
        for (byte[] from = Rows.HOLDINGS_START; from != null; ) {
            ArchiveMessage.Holdings page = holdingsPage(from);
            copy.accept(page);
            from = page.next();
        }
        store.series().rowsAfter(store.position().removedThrough(), row -> {
            ArchiveBatch batch = copy.newBatch();
            long through = copy.through();
            for (int i = 0; i < row.count() && row.version(i) <= version; i++) {
                batch.add(row.packed(i), row.stampMillis());
                through = row.version(i);
            }
            copy.write(batch, copy.position().storedThrough(through));
            if (copy.unindexed() >= ORDERS_FOR_EACH_INDEX) {
                copy.index();
            }
            return row.lastVersion() < version;
        });
        copy.write(copy.newBatch(), store.position().endingAt(version));
        copy.sync();
    }

    private ArchiveMessage.Held before(ArchiveMessage.Held held) {
        long netYes = held.holding().netYes() - later.getOrDefault(ByteBuffer.wrap(held.key()), 0L);
        return new ArchiveMessage.Held(held.key(), new Holding(netYes, version));
    }
}
