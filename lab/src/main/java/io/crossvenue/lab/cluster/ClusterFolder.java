package io.crossvenue.lab.cluster;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.breakdown.ThreadSecond;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Where a local cluster keeps everything. It is locked while open. */
public final class ClusterFolder implements AutoCloseable {
    public static final String INFO = "cluster.json";
    public static final String SCENARIO = "scenario.json";

    private static final String LOCK = ".lock";
    private static final String CONFIG = "config";
    private static final String DATA = "data";
    private static final String LOGS = "logs";
    private static final String SCRATCH = "tmp";
    private static final List<String> OURS = List.of(
            INFO,
            SCENARIO,
            CONFIG,
            DATA,
            LOGS,
            SCRATCH,
            Audit.VENUE_RECORDS,
            Audit.CLIENT_RECORD,
            Audit.FAULT_RECORD,
            ThreadSecond.FILE,
            Report.FILE);

    private final Path root;
    private final FileChannel lock;

    /** For {@code run}, {@code afresh} clears away an earlier run. Nothing else is ever deleted. */
    ClusterFolder(Path folder, boolean afresh) throws IOException {
        root = folder.toAbsolutePath().normalize();
        if (Files.isRegularFile(root)) {
            throw new IllegalArgumentException(folder + " is a file, not a folder");
        }
        Path lockFile = Files.createDirectories(root).resolve(LOCK);
        boolean reusable =
                Files.exists(lockFile) && (!afresh || Files.exists(loadConfig()) || !Files.exists(created()));
        for (String name : OURS) {
            if (!reusable && Files.exists(root.resolve(name))) {
                throw new IllegalArgumentException(
                        folder + " already has '" + name + "', which this command did not make; choose another folder");
            }
        }
        lock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!tryLock()) {
            lock.close();
            throw new IllegalStateException("a cluster is already running in " + folder);
        }
        if (afresh || !Files.exists(created())) {
            OURS.forEach(name -> Folders.delete(root.resolve(name)));
        }
        Files.deleteIfExists(info());
        for (String name : List.of(CONFIG, DATA, LOGS, SCRATCH, Audit.VENUE_RECORDS)) {
            Files.createDirectories(root.resolve(name));
        }
    }

    Path root() {
        return root;
    }

    Path info() {
        return root.resolve(INFO);
    }

    Path scenario() {
        return root.resolve(SCENARIO);
    }

    /** The cluster's identity and operator's key. Until it is written, nothing here has been used. */
    Path created() {
        return config("created.json");
    }

    Path loadConfig() {
        return config("load.yaml");
    }

    Path traderKeys() {
        return config("traders.csv");
    }

    Path config(String file) {
        return root.resolve(CONFIG).resolve(file);
    }

    Path dataDir(int router) {
        return root.resolve(DATA).resolve("router-" + router);
    }

    Path log(String process) {
        return root.resolve(LOGS).resolve(process + ".log");
    }

    Path venueRecord(String venue) {
        return root.resolve(Audit.VENUE_RECORDS).resolve(venue + ".jsonl");
    }

    /** Emptied when the cluster stops. */
    Path scratch() {
        return root.resolve(SCRATCH);
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(info());
        Folders.empty(scratch());
        lock.close();
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        }
    }
}
