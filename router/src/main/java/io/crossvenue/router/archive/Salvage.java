package io.crossvenue.router.archive;

import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.Codec;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store that was set aside as damaged, as the source of a copy that no peer can take further. Replicas are seldom damaged
 * in the same place, so each reads its own as far as it can, and gets past a bad block by another's. Call it on the shard's loop.
 */
final class Salvage {
    /** In place of {@link #failedAfter}, if there is no store to read. */
    static final long NOTHING = Long.MAX_VALUE;

    private static final long UNTRIED = -1;
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    private final StoreFolder folder;
    private final StoreWorkers workers;
    private final int self;
    private final ArchivePeers.Listener listener;
    private final Runnable onFailure;
    private long failedAfter;
    private int attempts;
    private boolean inUse;

    /** Belongs to the writing thread. */
    private @Nullable OrderStore store;

    /** Call it once the folder has been opened, which blocks for a moment. The listener hears it as it would a peer. */
    Salvage(StoreFolder folder, StoreWorkers workers, int self, ArchivePeers.Listener listener, Runnable onFailure) {
        this.folder = folder;
        this.workers = workers;
        this.self = self;
        this.listener = listener;
        this.onFailure = onFailure;
        failedAfter = folder.hasDamaged() ? UNTRIED : NOTHING;
    }

    /** It may have the orders after any position above this one. */
    long failedAfter() {
        return failedAfter;
    }

    /** Peers hear of orders only once they are synced, and must not give them up meanwhile. */
    long toAnnounce(long durable, long held, long wanted) {
        if (failedAfter == NOTHING || Math.min(durable, held) >= wanted) {
            return NOTHING;
        }
        return durable < held ? UNTRIED : failedAfter;
    }

    /** The copy has gone back, or has another ledger to serve. */
    void startAgain() {
        attempts++;
        failedAfter = failedAfter == NOTHING ? NOTHING : UNTRIED;
    }

    void close() {
        if (inUse) {
            inUse = false;
            workers.write(live -> closeStore(), closed -> {});
        }
    }

    /** Takes one question. */
    Link sourceFor(ArchiveMessage.WantOrders want) {
        return new Link() {
            @Override
            public int router() {
                return self;
            }

            @Override
            public void send(byte[] frame) {
                ask(this, want, Codec.decode(frame, ArchiveMessage.class));
            }

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };
    }

    private void ask(Link link, ArchiveMessage.WantOrders want, ArchiveMessage question) {
        int attempt = attempts;
        inUse = true;
        workers.write(live -> read(want, question), answer -> {
            if (answer.isPresent()) {
                listener.answered(link, answer.get());
                return;
            }
            if (attempt == attempts) {
                failedAfter = Math.max(failedAfter, want.after());
                onFailure.run();
            }
            listener.lost(link);
        });
    }

    /** The store may be from before a restore, so it counts only if it has the last order that the ledger has evicted. */
    private Optional<ArchiveMessage> read(ArchiveMessage.WantOrders want, ArchiveMessage question) {
        try {
            if (store == null) {
                store = folder.openDamaged();
            }
            Ancestry ancestry = new Ancestry(store);
            if (!ancestry.reaches(want.through()) || !ancestry.continues(want)) {
                return Optional.empty();
            }
            return Optional.of(
                    question instanceof ArchiveMessage.WantHoldings holdings
                            ? Rewind.holdingsAt(store, want.through(), holdings.from())
                            : store.ordersPage(want.after(), want.through()));
        } catch (RuntimeException e) { // Nothing that is wrong with this store may condemn the new one.
            LOG.warn("The damaged archive cannot give the orders after version {}: {}", want.after(), e.getMessage());
            return Optional.empty();
        }
    }

    private boolean closeStore() {
        if (store != null) {
            store.close();
            store = null;
        }
        return true;
    }
}
