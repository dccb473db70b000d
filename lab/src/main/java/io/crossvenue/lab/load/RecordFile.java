package io.crossvenue.lab.load;

import io.crossvenue.platform.Host;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Takes lines on a loop, and writes them on another thread. Only if the disk falls 256 MB behind does the loop wait,
 * which the record then shows as the client's own delay.
 */
final class RecordFile implements Consumer<String> {
    private static final int CHUNK_CHARS = 1 << 16;
    private static final int CHUNKS_MAX = 4096;

    private final Writer file;
    private final Executor worker;
    private final Semaphore room = new Semaphore(CHUNKS_MAX);
    private final StringBuilder chunk = new StringBuilder();

    RecordFile(Host host, Path path) throws IOException {
        Files.createDirectories(path.toAbsolutePath().getParent());
        file = Files.newBufferedWriter(path);
        worker = host.newWorker("record");
    }

    @Override
    public void accept(String line) {
        if (chunk.append(line).append('\n').length() >= CHUNK_CHARS) {
            var unused = flush();
        }
    }

    /** Completes when every line so far is in the file. */
    CompletableFuture<Void> flush() {
        String text = chunk.toString();
        chunk.setLength(0);
        room.acquireUninterruptibly();
        CompletableFuture<Void> written = new CompletableFuture<>();
        worker.execute(() -> {
            try {
                file.write(text);
                file.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            room.release();
            written.complete(null);
        });
        return written;
    }
}
