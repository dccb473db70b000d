package io.crossvenue.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Fetches an export of fills. It asks for heartbeats, to tell a router that is reading past other fills from a frozen one. */
public final class FillDownload {
    private static final int BUFFER_BYTES = 64 << 10;

    private FillDownload() {}

    /** Returns a file that lasts until the process exits. */
    public static Path fetch(ApiClient api, String path, @Nullable Instant from, @Nullable Instant to)
            throws IOException, InterruptedException {
        Path raw = temporary();
        api.download(
                path + "?heartbeat=true&from=" + (from == null ? "" : from) + "&to=" + (to == null ? "" : to), raw);
        Path rows = temporary();
        try (InputStream in = Files.newInputStream(raw);
                OutputStream out = Files.newOutputStream(rows)) {
            dropHeartbeats(in, out);
        }
        Files.delete(raw);
        return rows;
    }

    /** A heartbeat is an empty line. One inside quotes is part of a cell. */
    private static void dropHeartbeats(InputStream in, OutputStream out) throws IOException {
        byte[] bytes = new byte[BUFFER_BYTES];
        boolean quoted = false;
        byte previous = '\n';
        for (int length = in.read(bytes); length >= 0; length = in.read(bytes)) {
            int kept = 0;
            for (int i = 0; i < length; i++) {
                byte next = bytes[i];
                quoted ^= next == '"';
                if (quoted || next != '\n' || previous != '\n') {
                    bytes[kept++] = next;
                }
                previous = next;
            }
            out.write(bytes, 0, kept);
        }
    }

    private static Path temporary() throws IOException {
        Path file = Files.createTempFile("crossvenue-fills", ".csv");
        file.toFile().deleteOnExit();
        return file;
    }
}
