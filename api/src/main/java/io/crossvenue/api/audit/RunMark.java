package io.crossvenue.api.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file on the data's disk, which says where the last run ended the audit trail. It is empty until a run has written its last lines.
 *
 * <p>A backup has a mark too, which fits the backup's trail. So a mark names its own inode, which a copy lacks, and an empty file beside
 * it that each run replaces, which shows a backup that was written over it. A new name, owner or mode changes neither.
 */
final class RunMark {
    private static final Logger LOG = LoggerFactory.getLogger(RunMark.class);

    private final Path file;

    /** Null if no run left a mark, and empty if the mark was empty or a copy. */
    private final @Nullable String lastEnd;

    /** Reads the last run's mark, and begins this run's. */
    RunMark(Path file) {
        this.file = file;
        lastEnd = read();
        try {
            Files.writeString(file, "");
            for (Path earlier : runFiles()) {
                Files.delete(earlier);
            }
            Files.createFile(file.resolveSibling(file.getFileName() + "." + UUID.randomUUID()));
        } catch (IOException e) {
            LOG.warn("Cannot change {}: {}", file, e.toString());
        }
    }

    /** @param newest the trail's newest file, or null if all have been moved away */
    boolean allows(@Nullable Path newest) throws IOException {
        return lastEnd == null || (newest == null ? !lastEnd.isEmpty() : lastEnd.equals(endOf(newest)));
    }

    void endRun(Path newest) throws IOException {
        Files.writeString(file, identity() + endOf(newest));
    }

    private @Nullable String read() {
        try {
            String mark = Files.readString(file);
            String identity = identity();
            return mark.startsWith(identity) ? mark.substring(identity.length()) : "";
        } catch (IOException e) {
            return Files.exists(file) ? "" : null;
        }
    }

    private String identity() throws IOException {
        return Files.getAttribute(file, "unix:ino") + " "
                + runFiles().stream().map(Path::getFileName).toList() + "\n";
    }

    private List<Path> runFiles() throws IOException {
        try (Stream<Path> files = Files.list(file.resolveSibling("."))) {
            return files.filter(other -> other.getFileName().toString().startsWith(file.getFileName() + "."))
                    .sorted()
                    .toList();
        }
    }

    private static String endOf(Path newest) throws IOException {
        return newest.getFileName() + " " + Files.size(newest) + "\n";
    }
}
