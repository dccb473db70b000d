package io.crossvenue.api.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the audit trail's files within their share of the disk, by compressing them and by refusing more. It deletes no line. */
final class AuditFolder {
    static final long PART_BYTES = 64 << 20;
    static final long FREE_BYTES_MIN = 2L << 30;

    /** On the data's disk, each byte of the trail leaves this many free for the data to grow into. */
    private static final int FREE_FOR_EACH_BYTE = 3;

    private static final Logger LOG = LoggerFactory.getLogger(AuditFolder.class);
    private static final int USES_FOR_A_MEASURE = 50;
    private static final DateTimeFormatter PART_NAME = DateTimeFormatter.ofPattern("uuuu-MM-dd.HHmmssSSS'.jsonl'");
    private static final Pattern PART = Pattern.compile("[0-9-]{10}\\.[0-9]{9}\\.jsonl");

    private final Path folder;
    private final LongSupplier freeBytes;
    private final Executor compressor;
    private long bytesToLeave;
    private long uses;

    /** The folder is in the router's data folder, and may be a link to another disk. */
    AuditFolder(Path folder, LongSupplier freeBytes, Executor compressor) {
        this.folder = folder;
        this.freeBytes = freeBytes;
        this.compressor = compressor;
    }

    /** The file to append to now. It throws if the trail has used up its share of the disk. */
    Path fileAt(LocalDateTime now) throws IOException {
        if (!Files.isDirectory(folder)) {
            Files.createDirectory(folder);
        }
        Path file = folder.resolve(now.toLocalDate() + ".jsonl");
        Path part = folder.resolve(PART_NAME.format(now));
        boolean full = file.toFile().length() >= PART_BYTES && !Files.exists(part) && !Files.exists(compressed(part));
        if (full) {
            Files.move(file, part);
            Files.createFile(file);
        }
        if (full || uses == 0) {
            compressor.execute(this::compressParts);
        }
        if (uses++ % USES_FOR_A_MEASURE == 0) {
            bytesToLeave = FREE_BYTES_MIN + (sharesDisk() ? FREE_FOR_EACH_BYTE * bytes() : 0);
        }
        if (freeBytes.getAsLong() < bytesToLeave) {
            throw new IOException("it leaves " + (bytesToLeave >> 20) + " MiB of its disk free; move old files away");
        }
        return file;
    }

    List<Path> files() throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    private boolean sharesDisk() throws IOException {
        return Files.getFileStore(folder).equals(Files.getFileStore(folder.resolveSibling(".")));
    }

    private long bytes() throws IOException {
        return files().stream().mapToLong(file -> file.toFile().length()).sum();
    }

    /** It also finds the parts that a crash or a failure left. */
    private void compressParts() {
        try {
            for (Path file : files()) {
                if (PART.matcher(file.getFileName().toString()).matches()
                        && freeBytes.getAsLong() >= FREE_BYTES_MIN / 2) {
                    compress(file);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot compress the audit trail in {}: {}", folder, e.toString());
        }
    }

    /** The part goes only once its copy, and the copy's name, would outlast a power cut. */
    private void compress(Path part) throws IOException {
        Path unfinished = folder.resolve(".compressing");
        try (OutputStream out = new QuickGzip(Files.newOutputStream(unfinished))) {
            Files.copy(part, out);
        }
        sync(unfinished);
        Files.move(unfinished, compressed(part), StandardCopyOption.ATOMIC_MOVE);
        sync(folder);
        Files.delete(part);
    }

    private static Path compressed(Path part) {
        return part.resolveSibling(part.getFileName() + ".gz");
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** A busy router compresses all the time, on cores that its orders need. */
    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
