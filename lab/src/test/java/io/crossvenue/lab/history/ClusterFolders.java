package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.ReleasedFolders.filesIn;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.venuefix.FixAdapter;
import io.crossvenue.virtual.DiskTables;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Packs the data folders of three routers into a zip file, and starts three routers on what such a file holds. */
final class ClusterFolders {
    static final Path DATA = Path.of("/data");
    static final int NO_SNAPSHOTS = 1_000_000;

    /** In each file: what the release that wrote it showed. */
    private static final String SHOWN = "shown.txt";

    private ClusterFolders() {}

    /** None of them is started. */
    static Routers routers(long seed, int shards, int snapshotEntries) {
        return new Routers(
                seed,
                id -> settings(id, shards, snapshotEntries),
                host -> folder -> new OrderStore(new DiskTables(host.disk(), folder)));
    }

    private static RouterSettings settings(int id, int shards, int snapshotEntries) {
        RouterSettings usual = RouterFile.forgetful(
                id, Finality.ORDERED, ArchiveOptions.DEFAULT, shards, 3, new FixAdapter(), "alder");
        return new RouterSettings(
                usual.membership(),
                DATA,
                usual.witnessDir(),
                null,
                usual.replication().withSnapshotEntries(snapshotEntries),
                usual.venues(),
                usual.firstDesk(),
                usual.keepInMemoryMillis(),
                usual.archive(),
                usual.answers(),
                usual.batching());
    }

    /** Cuts every router's power. */
    static void pack(Routers routers, String shown, Path zip) throws IOException {
        Files.createDirectories(zip.getParent());
        Files.deleteIfExists(zip);
        try (FileSystem into = FileSystems.newFileSystem(zip, Map.of("create", true))) {
            Files.writeString(into.getPath(SHOWN), shown);
            for (Routers.Node node : routers.nodes) {
                node.machine.powerOff();
                node.host = node.machine.start();
                for (Map.Entry<Path, byte[]> file :
                        FolderBackup.of(node, DATA).files().entrySet()) {
                    Path packed = into.getPath(
                            "r" + node.id, DATA.relativize(file.getKey()).toString());
                    Files.createDirectories(packed.getParent());
                    Files.write(packed, file.getValue());
                }
            }
        }
    }

    /** Returns what the release that wrote the file showed. */
    static String open(Path zip, Routers routers) throws IOException {
        try (FileSystem from = FileSystems.newFileSystem(zip)) {
            for (Routers.Node node : routers.nodes) {
                Path packed = from.getPath("r" + node.id);
                Map<Path, byte[]> files = new TreeMap<>();
                for (Path file : filesIn(packed)) {
                    files.put(DATA.resolve(packed.relativize(file).toString()), Files.readAllBytes(file));
                }
                new FolderBackup(node, DATA, files).restoreAndStart();
            }
            routers.awaitReady();
            return Files.readString(from.getPath(SHOWN));
        }
    }
}
