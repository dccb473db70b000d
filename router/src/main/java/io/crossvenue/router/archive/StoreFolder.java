package io.crossvenue.router.archive;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Tables;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a shard's store. A damaged one is set aside, never repaired: a repair could leave a hole that nothing shows. */
final class StoreFolder {
    private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);
    private static final String PARTIAL = ".partial";
    private static final String DAMAGED = ".damaged";
    private static final String NEXT = ".next";
    private static final String ABANDONED = ".abandoned";

    private final Host host;
    private final Path folder;
    private final Path condemned;
    private final OrderStore.Factory stores;

    StoreFolder(Host host, Path folder, OrderStore.Factory stores) {
        this.stores = stores;
        this.host = host;
        this.folder = folder;
        this.condemned = folder.resolve("DAMAGED");
    }

    OrderStore open(boolean hasPeers) {
        host.disk().delete(beside(PARTIAL));
        finishReplacing();
        try {
            if (host.disk().exists(condemned)) {
                throw new Tables.Damaged("an earlier run found damage in " + folder, null);
            }
            return openDurably();
        } catch (Tables.Damaged e) {
            if (!hasPeers) {
                throw new IllegalStateException(
                        e.getMessage()
                                + "; no other replica has a copy. Next: restore a backup of the whole data folder."
                                + " If there is none, move " + folder
                                + " aside, start the router and follow its status",
                        e);
            }
            Path aside = beside(DAMAGED);
            LOG.error("{}. Moving them to {}, and copying them from a peer", e.getMessage(), aside);
            host.count(ArchiveEvent.DAMAGED_STORE_SET_ASIDE);
            host.disk().delete(aside);
            host.disk().rename(folder, aside);
            return openDurably();
        }
    }

    /** Whether a store was set aside for damage that opening it had not found. */
    boolean hasDamaged() {
        return host.disk().exists(beside(DAMAGED).resolve(condemned.getFileName()));
    }

    OrderStore openDamaged() {
        return stores.open(beside(DAMAGED));
    }

    /** Makes the store that is to replace this one. From then on, a crash does not bring the old one back. */
    void prepareNext(Consumer<OrderStore> fill) {
        try (OrderStore next = stores.open(beside(PARTIAL))) {
            fill.accept(next);
        }
        move(beside(PARTIAL), beside(NEXT));
    }

    /** Call it once the old store is closed. That is kept, since it may show what was lost. */
    OrderStore openNext() {
        finishReplacing();
        return openDurably();
    }

    private void finishReplacing() {
        if (!host.disk().list(beside(NEXT)).isEmpty()) {
            if (!host.disk().list(folder).isEmpty()) {
                host.disk().delete(beside(ABANDONED));
                move(folder, beside(ABANDONED));
            }
            move(beside(NEXT), folder);
        }
    }

    private void move(Path from, Path to) {
        host.disk().rename(from, to);
        host.disk().syncFolder(Objects.requireNonNull(folder.getParent()));
    }

    private Path beside(String suffix) {
        return folder.resolveSibling(folder.getFileName() + suffix);
    }

    /** A store syncs its own folder, but not the entries that lead to it, which may be new too. */
    private OrderStore openDurably() {
        OrderStore store = stores.open(folder);
        Stream.iterate(folder.getParent(), Objects::nonNull, Path::getParent)
                .limit(2)
                .forEach(host.disk()::syncFolder);
        return store;
    }

    /** A worker whose tasks, on finding damage, leave word for the next start: opening does not read every block. */
    Executor newWorker(String name) {
        Executor worker = host.newWorker(name);
        return task -> worker.execute(() -> {
            try {
                task.run();
            } catch (Tables.Damaged e) {
                host.disk().open(condemned).close();
                host.disk().syncFolder(folder);
                host.halt(e.getMessage() + ". Next: start this router again", e);
            }
        });
    }
}
