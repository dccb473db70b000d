package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.log.WholeFiles;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a data folder that was restored from one that has been through a power cut. The seal holds the time at which the
 * file system last changed a mark beside it, and copying the folder changes that time.
 */
final class FolderSeal {
    private static final Logger LOG = LoggerFactory.getLogger(FolderSeal.class);
    private static final String MARK = "mark";
    private static final String TIME = "changed-at";
    private static final long LOOK_NS = 250 * Time.MILLIS;

    /** An empty folder counts too, since it may be filled from a restored one. */
    final AtomicBoolean copied = new AtomicBoolean();

    private final Disk disk;
    private final Path folder;
    private final Executor worker;

    /** Call it from outside any loop, once the data folder is held and before it is filled from a peer. */
    FolderSeal(Host host, Path dataDir) {
        disk = host.disk();
        folder = dataDir.resolve("seal");
        worker = host.newWorker("seal");
        if (disk.exists(folder.resolve(TIME))) {
            String sealed = StandardCharsets.UTF_8
                    .decode(WholeFiles.read(disk, folder.resolve(TIME)))
                    .toString();
            copied.set(!disk.exists(folder.resolve(MARK)) || !sealed.equals(markTime()));
        } else if (disk.list(dataDir).stream().noneMatch(name -> name.startsWith("shard-"))) {
            copied.set(true);
            worker.execute(() -> write(false));
        } else {
            worker.execute(() -> write(true)); // It comes from init, or from a release that made no seal.
        }
    }

    /** The folder counts as a copy, through any restart, until it is part of a cluster that takes orders. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void renewOnce(Loop loop, Supplier<CompletableFuture<Boolean>> trading) {
        if (copied.get()) {
            loop.schedule(
                    LOOK_NS,
                    () -> trading.get()
                            .thenAccept(yes -> loop.execute(() -> {
                                if (yes) {
                                    copied.set(false);
                                    worker.execute(() -> write(true));
                                }
                                renewOnce(loop, trading);
                            })));
        }
    }

    private void write(boolean whole) {
        try {
            WholeFiles.replace(disk, folder, MARK, new byte[1]);
            WholeFiles.replace(disk, folder, TIME, (whole ? markTime() : "").getBytes(StandardCharsets.UTF_8));
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot write {}, which tells a restore from a power cut: {}", folder, e.getMessage());
        }
    }

    private String markTime() {
        return Long.toString(disk.changedAtNanos(folder.resolve(MARK)));
    }
}
