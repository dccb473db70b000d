package io.crossvenue.router.archive;

import io.crossvenue.core.order.Holding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the archives of one shard say to each other. An answer comes on the link that carried its question. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface ArchiveMessage {
    /**
     * Sent when a link opens, and after each sync.
     *
     * @param synced how far its orders are durable, and known to be those of its log
     * @param held how far it has orders at all
     * @param logAfter the orders after this one come from its own log
     * @param salvageAbove its damaged store may yet give it the orders after any position above this one
     */
    record Standing(long synced, long held, long wholeAfter, long lostThrough, long logAfter, long salvageAbove)
            implements ArchiveMessage {}

    /**
     * Asks for {@link Orders}.
     *
     * @param through the last that is wanted, so that no archive is copied beyond its log
     * @param counted the last order that the asker's holdings count
     * @param checked whether the asker knows its orders to be of the shard's history
     */
    record WantOrders(long after, long through, long counted, boolean checked) implements ArchiveMessage {}

    /**
     * Every order that is kept with a version above {@code after}, through {@code through}. Older ones may have been removed.
     *
     * @param wholeAfter where the sender's last gap of any kind ends
     * @param lostThrough where its last accepted one ends
     */
    record Orders(
            long after,
            long through,
            List<Aged> orders,
            long highestRemoved,
            long removedDeadlineMicros,
            long wholeAfter,
            long lostThrough,
            Removals removals)
            implements ArchiveMessage {}

    /** In place of {@link Orders}: what the asker holds is not the start of this archive's history. */
    record OtherHistory() implements ArchiveMessage {}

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
