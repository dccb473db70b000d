package io.crossvenue.router.archive;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.ArchiveOptions;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** A shard's store and its threads: one writes, and three read. Every call and callback is on the shard's loop. */
final class StoreWorkers {
    /** Many times what indexing or a removal takes. */
    private static final long STALLED_NS = 10_000 * Time.MILLIS;

    private final Loop loop;
    private final StoreFolder folder;
    private final ArchiveOptions options;
    private final WorkQueue writer;
    private final WorkQueue orderPath;
    private final WorkQueue searches;
    private final WorkQueue background;
    private volatile OrderStore store;
    private boolean swapping;

    private final class WorkQueue {
        final Executor worker;
        int waiting;
        /** When the work at its head began. */
        long sinceNs;

        WorkQueue(Executor worker) {
            this.worker = worker;
        }

        <T> void run(Function<? super OrderStore, T> work, Consumer<T> then) {
            sinceNs = waiting++ == 0 ? loop.nowNs() : sinceNs;
            StoreWorkers.this.run(worker, work, result -> {
                waiting--;
                sinceNs = loop.nowNs();
                then.accept(result);
            });
        }

        boolean isStalled() {
            return waiting > 0 && loop.nowNs() - sinceNs >= STALLED_NS;
        }
    }

    /** Opens the store, which blocks for a moment. */
    StoreWorkers(Loop loop, StoreFolder folder, int shard, boolean hasPeers, ArchiveOptions options) {
        this.loop = loop;
        this.folder = folder;
        this.options = options;
        store = folder.open(hasPeers);
        writer = new WorkQueue(folder.newWorker("archive-write-" + shard));
        orderPath = new WorkQueue(folder.newWorker("archive-check-" + shard));
        background = new WorkQueue(folder.newWorker("archive-read-" + shard));
        searches = new WorkQueue(folder.newWorker("archive-search-" + shard));
    }

    ArchivePosition position() {
        return store.position();
    }

    boolean sieveIsBehind() {
        return store.sieveIsBehind();
    }

    boolean sumsAreBehind() {
        return store.sumsAreBehind();
    }

    long countedThrough() {
        return store.countedThrough();
    }

    /** Any thread may ask, so the store must not begin to close meanwhile. */
    synchronized boolean mayHold(OrderKey key) {
        return swapping || store.mayHold(key);
    }

    /** Whether a write, or a read that an order waits for, has been under way for so long that it may never finish. */
    boolean isStalled() {
        return writer.isStalled() || orderPath.isStalled();
    }

    <T> void write(Function<OrderStore, T> work, Consumer<T> then) {
        writer.run(work, then);
    }

    /** Returns false, and does nothing, if too many are waiting or the store is being replaced. */
    <T> boolean read(Archive.Urgency urgency, Function<? super OrderStore, T> read, Consumer<T> then) {
        WorkQueue queue = switch (urgency) {
            case ORDER_PATH -> orderPath;
            case SEARCH -> searches;
            case BACKGROUND -> background;
        };
        if (swapping || queue.waiting >= options.readsMax()) {
            return false;
        }
        queue.run(read, then);
        return true;
    }

    /** A peer has one question open on a link, so these need no bound of their own. */
    <T> void readForPeer(Function<OrderStore, T> read, Consumer<T> then) {
        run(swapping ? writer.worker : background.worker, read, then);
    }

    /** Replaces the store by its own past at this version, or else by an empty one. Nothing may be written meanwhile. */
    void rewind(long version, Runnable then) {
        Runnable prepare = () -> folder.prepareNext(next -> {
            if (Rewind.isPossible(store, version)) {
                new Rewind(store, version).copyTo(next);
            }
        });
        Runnable swap = () -> {
            store.close();
            store = folder.openNext();
        };
        after(writer.worker, prepare, () -> {
            setSwapping(true);
            // No read may be under way when the store closes.
            afterReads(
                    List.of(orderPath, searches, background),
                    () -> after(writer.worker, swap, () -> {
                        setSwapping(false);
                        then.run();
                    }));
        });
    }

    private synchronized void setSwapping(boolean now) {
        swapping = now;
    }

    private void afterReads(List<WorkQueue> queues, Runnable then) {
        if (queues.isEmpty()) {
            then.run();
        } else {
            after(queues.get(0).worker, () -> {}, () -> afterReads(queues.subList(1, queues.size()), then));
        }
    }

    private <T> void run(Executor worker, Function<? super OrderStore, T> work, Consumer<T> then) {
        worker.execute(() -> {
            T result = work.apply(store);
            loop.execute(() -> then.accept(result));
        });
    }

    private void after(Executor worker, Runnable work, Runnable then) {
        worker.execute(() -> {
            work.run();
            loop.execute(then);
        });
    }
}
