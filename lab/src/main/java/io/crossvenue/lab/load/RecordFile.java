package io.crossvenue.lab.load;

import io.crossvenue.platform.Host;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Takes lines on loops, and writes them on another thread. Only if the disk falls 256 MB behind does a loop wait, which
 * the record then shows as the client's own delay.
 */
final class RecordFile {
    private static final int CHUNK_CHARS = 1 << 16;
    private static final int CHUNKS_MAX = 4096;

    private final OutputStream file;
    private final Executor worker;
    private final Semaphore room = new Semaphore(CHUNKS_MAX);

    RecordFile(Host host, Path path) throws IOException {
        Files.createDirectories(path.toAbsolutePath().getParent());
        file = Files.newOutputStream(path);
        worker = host.newWorker("record");
    }

    Chunk newChunk() {
        return new Chunk();
    }

    /** One loop's lines, which reach the file in their order. */
    final class Chunk implements Consumer<String> {
        private final StringBuilder lines = new StringBuilder();

        @Override
        public void accept(String line) {
            if (lines.append(line).append('\n').length() >= CHUNK_CHARS) {
                var unused = flush();
            }
        }

        /** Completes when every line so far is in the file. */
        CompletableFuture<Void> flush() {
            String text = lines.toString();
            lines.setLength(0);
            room.acquireUninterruptibly();
            CompletableFuture<Void> written = new CompletableFuture<>();
            worker.execute(() -> {
                try {
                    file.write(text.getBytes(StandardCharsets.UTF_8));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                room.release();
                written.complete(null);
            });
            return written;
        }
    }
}
