package io.crossvenue.router.archive;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Tables;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a shard's store. A damaged one is set aside, never repaired: a repair could leave a hole that nothing shows. */
final class StoreFolder {
    private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

    private final Host host;
    private final Path folder;
    private final Path condemned;

    StoreFolder(Host host, Path folder) {
        this.host = host;
        this.folder = folder;
        this.condemned = folder.resolve("DAMAGED");
    }

    OrderStore open(OrderStore.Factory stores, boolean hasPeers) {
        try {
            if (host.disk().exists(condemned)) {
                throw new Tables.Damaged("an earlier run found damage in " + folder, null);
            }
            return openDurably(stores);
        } catch (Tables.Damaged e) {
            if (!hasPeers) {
                throw new IllegalStateException(
                        e.getMessage()
                                + "; no other replica has a copy. Next: restore a backup of the whole data folder."
                                + " If there is none, move " + folder
                                + " aside, start the router and follow its status",
                        e);
            }
            Path aside = folder.resolveSibling(folder.getFileName() + ".damaged");
            LOG.error("{}. Moving them to {}, and copying them from a peer", e.getMessage(), aside);
            host.count(ArchiveEvent.DAMAGED_STORE_SET_ASIDE);
            host.disk().delete(aside);
            host.disk().rename(folder, aside);
            return openDurably(stores);
        }
    }

    /** A store syncs its own folder, but not the entries that lead to it, which may be new too. */
    private OrderStore openDurably(OrderStore.Factory stores) {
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
