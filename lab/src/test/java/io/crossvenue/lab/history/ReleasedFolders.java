package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.config.RouterConfig;
import io.crossvenue.platform.Disk;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.virtual.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Packs a lone router's data folder into a zip file, and starts a router on what such a file holds. */
abstract class ReleasedFolders {
    private final List<OrderStore> stores = new ArrayList<>();
    RouterConfig config;

    @AfterEach
    void closeStores() {
        stores.forEach(OrderStore::close);
        stores.clear();
    }

    /** All that follows must then be read from the log. */
    Routers.Node restartWithNoSnapshots(Routers routers, Path home, String yaml) throws IOException {
        Routers.Node router = routers.nodes.get(0);
        router.host.kill();
        closeStores();
        config = config(home, yaml);
        router.start();
        routers.awaitReady();
        return router;
    }

    void pack(Machine machine, Path zip) throws IOException {
        Disk disk = machine.start().disk();
        Files.createDirectories(zip.getParent());
        Files.deleteIfExists(zip);
        try (FileSystem into = FileSystems.newFileSystem(zip, Map.of("create", true))) {
            Path data = config.dataDir(0);
            for (Path file : filesIn(data)) {
                // RocksDB's own log and settings name this machine's paths, and it needs neither.
                if (!file.getFileName().toString().matches("LOG.*|OPTIONS.*")) {
                    put(into.getPath(data.relativize(file).toString()), Files.readAllBytes(file));
                }
            }
            for (Path file : machine.disk().files()) {
                try (Disk.File stored = disk.open(file)) {
                    ByteBuffer bytes = ByteBuffer.allocate((int) stored.size());
                    stored.read(bytes, 0);
                    put(into.getPath(data.relativize(file).toString()), bytes.array());
                }
            }
        }
    }

    Routers open(Path zip, Path home, String yaml) throws IOException {
        config = config(home, yaml);
        try (FileSystem from = FileSystems.newFileSystem(zip)) {
            for (Path file : filesIn(from.getPath(""))) {
                put(config.dataDir(0).resolve(file.toString()), Files.readAllBytes(file));
            }
        }
        assertThat(filesIn(config.dataDir(0))).anyMatch(file -> file.endsWith("raft/snapshot"));
        Routers routers = start();
        Disk disk = routers.nodes.get(0).host.disk();
        assertThat(StandardCharsets.UTF_8
                        .decode(WholeFiles.read(disk, config.dataDir(0).resolve("identity")))
                        .toString())
                .startsWith("crossvenue data folder, version 8\n");
        return routers;
    }

    /** RocksDB works in the real data folder, and all else in a copy of it on the virtual disk. */
    Routers start() throws IOException {
        // The folders were written with seed 1. The same seed would draw the same tokens, and new changes would pass
        // for repeats.
        Routers routers = new Routers(2 + stores.size(), id -> config.settings(id), host -> archive -> {
            stores.add(OrderStore.ROCKSDB.open(archive));
            return stores.get(stores.size() - 1);
        });
        Disk disk = routers.nodes.get(0).machine.start().disk();
        for (Path file : filesIn(config.dataDir(0))) {
            try (Disk.File copy = disk.open(file)) {
                copy.write(ByteBuffer.wrap(Files.readAllBytes(file)), 0);
            }
        }
        routers.nodes.get(0).start();
        routers.venueContracts = 10;
        routers.startVenue();
        if (config.settings(0).venues().size() > 1) {
            routers.startBirch();
        }
        routers.awaitReady();
        return routers;
    }

    static RouterConfig config(Path home, String yaml) throws IOException {
        return RouterConfig.read(Files.writeString(Files.createDirectories(home).resolve("cluster.yaml"), yaml));
    }

    private static void put(Path file, byte[] bytes) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        Files.write(file, bytes);
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
