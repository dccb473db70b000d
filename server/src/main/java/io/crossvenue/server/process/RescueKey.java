package io.crossvenue.server.process;

import static io.crossvenue.api.http.LocalRouter.RESCUE_KEY_FILE;

import io.crossvenue.config.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A router's own key for emergencies. It is saved at the start, since the disk may be full or hung when it is needed. */
final class RescueKey {
    private final String key = Keys.newKey();
    private final String hash = Keys.hash(key);
    private final Path dataDir;
    private String trouble;

    RescueKey(Path dataDir) {
        this.dataDir = dataDir;
        trouble = save();
    }

    String hash() {
        return hash;
    }

    /** Tries again if it is not saved, and says why that failed, or nothing. */
    synchronized String trouble() {
        if (!trouble.isEmpty()) {
            trouble = save();
        }
        return trouble;
    }

    private String save() {
        try {
            // A temporary file is readable by its owner alone from the start.
            Path draft = Files.createTempFile(dataDir, RESCUE_KEY_FILE, null);
            try {
                Files.move(
                        Files.writeString(draft, key + "\n"),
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
