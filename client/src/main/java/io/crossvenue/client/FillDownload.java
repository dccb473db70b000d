package io.crossvenue.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Fetches an export of fills. It asks for heartbeats, to tell a router that is reading past other fills from a frozen one. */
public final class FillDownload {
    private static final int BUFFER_BYTES = 64 << 10;

    private FillDownload() {}

    /**
     * An export that has arrived whole.
     *
     * @param rows a file that lasts until the process exits
     * @param cursor where the next export takes up; empty for a span of time
     */
    public record Fetched(Path rows, String cursor) {}

    /** The filters are further parameters, each after an ampersand. */
    public static Fetched ofSpan(
            ApiClient api, String path, @Nullable Instant from, @Nullable Instant to, String filters)
            throws IOException, InterruptedException {
        return fetch(api, path + "?from=" + (from == null ? "" : from) + "&to=" + (to == null ? "" : to) + filters);
    }

    public static Fetched after(ApiClient api, String path, String cursor, String filters)
            throws IOException, InterruptedException {
        return fetch(api, path + "?after=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8) + filters);
    }

    private static Fetched fetch(ApiClient api, String query) throws IOException, InterruptedException {
        Path raw = temporary();
        String cursor = api.download(query + "&heartbeat=true", raw);
        Path rows = temporary();
        try (InputStream in = Files.newInputStream(raw);
                OutputStream out = Files.newOutputStream(rows)) {
            dropHeartbeats(in, out);
        }
        Files.delete(raw);
        return new Fetched(rows, cursor);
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
