package io.crossvenue.server.process;

import static io.crossvenue.api.http.LocalRouter.RESCUE_KEY_FILE;

import io.crossvenue.config.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A router's own key for emergencies. It is saved ahead of need, since the disk may be full or hung by then. It is replaced
 * regularly, so that the one in a backup is soon useless.
 */
final class RescueKey {
    /** A key works for one more such period after it was replaced, so that a command which has read it can finish. */
    private static final int RENEWAL_MINUTES = 5;

    private final Path dataDir;
    private volatile String key = Keys.newKey();
    private volatile List<String> hashes = List.of(Keys.hash(key));
    private volatile String trouble;

    RescueKey(Path dataDir) {
        this.dataDir = dataDir;
        trouble = save(key);
    }

    boolean hasHash(String hash) {
        return hashes.contains(hash);
    }

    /** Tries again if it is not saved, and says why that failed, or nothing. */
    synchronized String trouble() {
        if (!trouble.isEmpty()) {
            trouble = save(key);
        }
        return trouble;
    }

    /** Returns what stops that. It has a thread of its own, since the disk may hang. */
    @SuppressWarnings("FutureReturnValueIgnored")
    Runnable keepRenewing() {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(task -> {
            Thread renewer = new Thread(task, "rescue-key");
            renewer.setDaemon(true);
            return renewer;
        });
        thread.scheduleWithFixedDelay(this::renew, RENEWAL_MINUTES, RENEWAL_MINUTES, TimeUnit.MINUTES);
        return thread::shutdown;
    }

    /** If the new key cannot be saved, the one in the file goes on working. */
    void renew() {
        if (!trouble.isEmpty()) {
            return; // No backup can have a key that was never saved.
        }
        String next = Keys.newKey();
        String current = Keys.hash(key);
        hashes = List.of(current, Keys.hash(next));
        if (save(next).isEmpty()) {
            key = next;
        } else {
            hashes = List.of(current);
        }
    }

    private String save(String text) {
        try {
            // A temporary file is readable by its owner alone from the start.
            Path draft = Files.createTempFile(dataDir, RESCUE_KEY_FILE, null);
            try {
                Files.move(
                        Files.writeString(draft, text + "\n"),
                        dataDir.resolve(RESCUE_KEY_FILE),
                        StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            return "";
        } catch (IOException e) {
            return e.toString();
        }
    }
}
