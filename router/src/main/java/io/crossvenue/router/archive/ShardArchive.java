package io.crossvenue.router.archive;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.Codec;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive of one replica. The shard's loop owns this state, one worker writes to the store and two read it.
 * Orders reach the store strictly in order: while earlier ones are missing, later ones wait.
 */
public final class ShardArchive implements Archive {
    private static final Logger LOG = LoggerFactory.getLogger(ShardArchive.class);
    private static final int BATCH_MAX = 1_000;
    private static final long GATHER_NS = 50_000_000;
    private static final long SYNC_NS = 500_000_000;

    /** A start reads the unindexed orders again, so a quiet shard should have few. */
    private static final int SYNCS_FOR_EACH_INDEX = 10;

    private final Host host;
    private final Loop loop;
    private final int shard;
    private final ArchiveOptions options;
    private final OrderStore store;
    private final Executor writer;
    private final ReadQueue orderPath;
    private final ReadQueue background;
    private final ArchivePeers archivePeers;
    private final Copier copier;
    private final Deque<PackedOrder> backlog = new ArrayDeque<>();
    private final List<Waiter> waiters = new ArrayList<>();

    private long stored;
    private long synced;
    /** Orders through this position will not come from the ledger. The backlog holds all that have come after it. */
    private long copyThrough;

    /** Known at once, so that trading stops before the store goes on without those orders. */
    private long acceptedLossThrough;

    private int writes;
    private long syncs;
    private boolean gathering;
    private boolean syncPlanned;

    private record Waiter(long through, Runnable task) {}

    private static final class ReadQueue {
        final Executor worker;
        int waiting;

        ReadQueue(Executor worker) {
            this.worker = worker;
        }
    }

    /** Opens the store, which blocks for a moment. Call it on the loop, or before the loop has any use for it. */
    public ShardArchive(
            Host host,
            Loop loop,
            Peers peers,
            Membership membership,
            int shard,
            OrderStore.Factory stores,
            Path folder,
            ArchiveOptions options) {
        this.host = host;
        this.loop = loop;
        this.shard = shard;
        this.options = options;
        StoreFolder storeFolder = new StoreFolder(host, folder);
        store = storeFolder.open(stores, membership.replicas() > 1);
        writer = storeFolder.newWorker("archive-write-" + shard);
        orderPath = new ReadQueue(storeFolder.newWorker("archive-check-" + shard));
        background = new ReadQueue(storeFolder.newWorker("archive-read-" + shard));
        stored = store.through();
        synced = stored;
        archivePeers = new ArchivePeers(standing(), new FromFellows());
        copier = new Copier(host, loop, archivePeers, this::advance);
        archivePeers.connect(loop, peers, membership, shard);
        loop.execute(new Retention(host, loop, options.retentionMillis(), this::write, this::announce)::start);
    }

    @Override
    public void add(PackedOrder finished) {
        if (finished.version()
                <= (backlog.isEmpty()
                        ? Math.max(stored, copyThrough)
                        : backlog.getLast().version())) {
            return;
        }
        backlog.add(finished);
        if (backlog.size() > options.backlogMax() && backlog.getFirst().version() <= archivePeers.safeThrough()) {
            host.count(ArchiveEvent.BACKLOG_LEFT_TO_PEERS);
            leaveToPeers(archivePeers.safeThrough());
        }
        if (!gathering) {
            gathering = true;
            loop.schedule(GATHER_NS, () -> {
                gathering = false;
                advance();
            });
        }
    }

    @Override
    public void restored(long evictedThrough) {
        // What already waits is history too, and needs no peer if it reaches as far.
        if (evictedThrough
                > Math.max(
                        stored,
                        backlog.isEmpty() ? copyThrough : backlog.getLast().version())) {
            LOG.info("Shard {} copies finished orders {} to {} from its peers", shard, stored + 1, evictedThrough);
            leaveToPeers(evictedThrough);
            advance();
        }
    }

    /**
     * For a router that has no replica yet: copies all that the replicas have synced by now.
     *
     * @return how far that is, or -1 if none is in reach
     */
    public long copyAhead() {
        long through = archivePeers.furthest();
        leaveToPeers(through);
        advance();
        return through;
    }

    @Override
    public long storedThrough() {
        return stored;
    }

    @Override
    public @Nullable Gap gap(long evictedThrough) {
        return stored < Math.min(copyThrough, evictedThrough)
                ? new Gap(archivePeers.sourceAfter(stored, null) != null, archivePeers.unheard())
                : null;
    }

    @Override
    public void acceptLoss() {
        long through = copyThrough;
        Gap gap = gap(through);
        if (gap != null && gap.isLoss()) {
            LOG.error(
                    "Shard {} goes on without the finished orders with versions {} to {}", shard, stored + 1, through);
            host.count(ArchiveEvent.LOSS_ACCEPTED);
            acceptedLossThrough = through;
            write(into -> into.acceptLoss(through), this::announce);
        }
    }

    @Override
    public long lostThrough() {
        return Math.max(acceptedLossThrough, archivePeers.lostThrough());
    }

    @Override
    public boolean hasRemovedOrders() {
        return store.position().wholeAfter() > 0;
    }

    @Override
    public long safeThrough() {
        return archivePeers.safeThrough();
    }

    @Override
    public void whenSynced(long through, Runnable task) {
        if (through <= synced) {
            loop.execute(task);
        } else {
            waiters.add(new Waiter(through, task));
        }
    }

    @Override
    public boolean mayHold(OrderKey key) {
        return store.mayHold(key);
    }

    @Override
    public <T> boolean read(Urgency urgency, Function<FinishedOrders, T> read, Consumer<T> then) {
        ReadQueue queue = urgency == Urgency.ORDER_PATH ? orderPath : background;
        if (queue.waiting >= options.readsMax()) {
            host.count(ArchiveEvent.READ_REFUSED);
            return false;
        }
        queue.waiting++;
        queue.worker.execute(() -> {
            T result = read.apply(store);
            loop.execute(() -> {
                queue.waiting--;
                then.accept(result);
            });
        });
        return true;
    }

    private void leaveToPeers(long through) {
        copyThrough = Math.max(copyThrough, through);
        while (!backlog.isEmpty() && backlog.getFirst().version() <= copyThrough) {
            backlog.removeFirst();
        }
    }

    /** Starts whatever comes next, unless the writer is busy: it calls again when it is done. */
    private void advance() {
        if (writes > 0) {
            return;
        }
        if (stored < copyThrough) {
            copier.askAfter(stored);
        } else if (!backlog.isEmpty() && (!gathering || backlog.size() >= BATCH_MAX)) {
            List<PackedOrder> batch = new ArrayList<>();
            while (!backlog.isEmpty() && batch.size() < BATCH_MAX) {
                batch.add(backlog.removeFirst());
            }
            write(into -> into.append(batch), () -> {});
        }
    }

    private void write(Consumer<OrderStore> change, Runnable then) {
        writes++;
        writer.execute(() -> {
            change.accept(store);
            if (store.unindexed() >= options.unindexedMax()) {
                store.index();
            }
            long through = store.through();
            loop.execute(() -> {
                writes--;
                stored = through;
                then.run();
                planSync();
                advance();
            });
        });
    }

    private void planSync() {
        if (!syncPlanned && stored > synced) {
            syncPlanned = true;
            loop.schedule(SYNC_NS, () -> {
                long through = stored;
                write(OrderStore::sync, () -> syncedThrough(through));
                if (++syncs % SYNCS_FOR_EACH_INDEX == 0) {
                    write(OrderStore::index, () -> {});
                }
            });
        }
    }

    private void syncedThrough(long through) {
        syncPlanned = false;
        synced = through;
        announce();
        List<Waiter> due =
                waiters.stream().filter(waiter -> waiter.through <= through).toList();
        waiters.removeAll(due);
        due.forEach(waiter -> waiter.task.run());
    }

    private void announce() {
        archivePeers.announce(standing());
    }

    private ArchiveMessage.Standing standing() {
        ArchivePosition position = store.position();
        return new ArchiveMessage.Standing(synced, position.wholeAfter(), position.lostThrough());
    }

    private final class FromFellows implements ArchivePeers.Listener {
        @Override
        public void standingChanged() {
            advance();
        }

        /** A peer has one question open on a link, so these need no bound of their own. */
        @Override
        public void asked(Link link, ArchiveMessage question) {
            background.worker.execute(() -> {
                byte[] answer = Codec.encode(
                        question instanceof ArchiveMessage.WantOrders want
                                ? store.ordersPage(want.after())
                                : store.holdingsPage(((ArchiveMessage.WantHoldings) question).from()));
                loop.execute(() -> link.send(answer));
            });
        }

        @Override
        public void answered(Link link, ArchiveMessage answer) {
            Consumer<OrderStore> change = copier.take(link, answer, stored);
            if (change == null) {
                advance();
            } else {
                write(change, () -> {});
            }
        }

        @Override
        public void lost(Link link) {
            copier.lost(link);
        }
    }
}
