package io.crossvenue.router.archive;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.ArchiveOptions;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** A shard's store and its threads: one writes, and two read. Every call and callback is on the shard's loop. */
final class StoreWorkers {
    private final Loop loop;
    private final StoreFolder folder;
    private final ArchiveOptions options;
    private final Executor writer;
    private final ReadQueue orderPath;
    private final ReadQueue background;
    private volatile OrderStore store;
    private boolean swapping;

    private static final class ReadQueue {
        final Executor worker;
        int waiting;

        ReadQueue(Executor worker) {
            this.worker = worker;
        }
    }

    /** Opens the store, which blocks for a moment. */
    StoreWorkers(Loop loop, StoreFolder folder, int shard, boolean hasPeers, ArchiveOptions options) {
        this.loop = loop;
        this.folder = folder;
        this.options = options;
        store = folder.open(hasPeers);
        writer = folder.newWorker("archive-write-" + shard);
        orderPath = new ReadQueue(folder.newWorker("archive-check-" + shard));
        background = new ReadQueue(folder.newWorker("archive-read-" + shard));
    }

    ArchivePosition position() {
        return store.position();
    }

    long countedThrough() {
        return store.countedThrough();
    }

    boolean mayHold(OrderKey key) {
        return swapping || store.mayHold(key);
    }

    <T> void write(Function<OrderStore, T> work, Consumer<T> then) {
        run(writer, work, then);
    }

    /** Returns false, and does nothing, if too many are waiting or the store is being replaced. */
    <T> boolean read(Archive.Urgency urgency, Function<? super OrderStore, T> read, Consumer<T> then) {
        ReadQueue queue = urgency == Archive.Urgency.ORDER_PATH ? orderPath : background;
        if (swapping || queue.waiting >= options.readsMax()) {
            return false;
        }
        queue.waiting++;
        run(queue.worker, read, result -> {
            queue.waiting--;
            then.accept(result);
        });
        return true;
    }

    /** A peer has one question open on a link, so these need no bound of their own. */
    <T> void readForPeer(Function<OrderStore, T> read, Consumer<T> then) {
        run(swapping ? writer : background.worker, read, then);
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
        after(writer, prepare, () -> {
            swapping = true;
            // No read may be under way when the store closes.
            after(
                    orderPath.worker,
                    () -> {},
                    () -> after(
                            background.worker,
                            () -> {},
                            () -> after(writer, swap, () -> {
                                swapping = false;
                                then.run();
                            })));
        });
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
