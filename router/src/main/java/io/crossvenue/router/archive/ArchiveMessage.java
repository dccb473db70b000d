package io.crossvenue.router.archive;

import io.crossvenue.core.order.Holding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the archives of one shard say to each other. An answer comes on the link that carried its question. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface ArchiveMessage {
    /** Sent when a link opens, and after each sync. */
    record Standing(long synced, long wholeAfter, long lostThrough) implements ArchiveMessage {}

    /** Asks for {@link Orders}. */
    record WantOrders(long after) implements ArchiveMessage {}

    /** Every order with a version above {@code after}, through {@code through}. Older ones may have been removed. */
    record Orders(long after, long through, List<Aged> orders, long highestRemoved) implements ArchiveMessage {}

    /** An encoded order, and for how long it has been kept. */
    record Aged(long millis, byte[] order) {}

    /** Asks for {@link Holdings}, from a key on. */
    record WantHoldings(byte[] from) implements ArchiveMessage {}

    /**
     * Some holdings, each of which counts at least the orders through {@code through}.
     *
     * @param next null after the last of them
     */
    record Holdings(long through, List<Held> holdings, byte @Nullable [] next) implements ArchiveMessage {}

    /** A holding and its row's key. */
    record Held(byte[] key, Holding holding) {}
}
