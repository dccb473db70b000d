package io.crossvenue.router.archive;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import java.util.function.LongSupplier;

/**
 * Checks a store's files in turn. Most orders are never read again, so damage could otherwise gather unseen on every replica.
 * A damaged store is given up whole, so it looks only while all the other replicas could make up for that.
 */
record Scrub(Loop loop, StoreWorkers workers, ArchivePeers peers, LongSupplier synced) {
    private static final long BETWEEN_FILES_NS = 10_000 * Time.MILLIS;

    void start() {
        long had = synced.getAsLong();
        loop.schedule(BETWEEN_FILES_NS, () -> {
            if (had == 0
                    || !peers.allOthersHave(had)
                    || !workers.read(Archive.Urgency.BACKGROUND, Scrub::verify, done -> start())) {
                start();
            }
        });
    }

    private static boolean verify(OrderStore store) {
        store.verifyNextFile();
        return true;
    }
}
