package io.crossvenue.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** Whole-folder operations. */
public final class Folders {
    private static final int COPY_TRIES = 10;

    private Folders() {}

    /** Deletes a file or folder, if it is there. */
    public static void delete(Path path) {
        if (Files.notExists(path)) {
            return;
        }
        try (Stream<Path> tree = Files.walk(path)) {
            for (Path entry : tree.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(entry);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void empty(Path folder) {
        delete(folder);
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces {@code to}. The source may be in use, as under a backup: the copy starts again if a file vanishes. */
    static void copy(Path from, Path to) {
        for (int tries = 1; ; tries++) {
            empty(to);
            try (Stream<Path> tree = Files.walk(from)) {
                for (Path entry : tree.skip(1).toList()) {
                    Files.copy(entry, to.resolve(from.relativize(entry)));
                }
                return;
            } catch (IOException | UncheckedIOException e) {
                IOException cause =
                        e instanceof UncheckedIOException unchecked ? unchecked.getCause() : (IOException) e;
                if (!(cause instanceof NoSuchFileException) || tries == COPY_TRIES) {
                    throw new UncheckedIOException(cause);
                }
            }
        }
    }

    /** Whole or not at all, and readable only by its owner. */
    static void writePrivately(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
        Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    }
}
