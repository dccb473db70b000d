package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a stream, and goes on at the next router when one dies, falls silent or loses its leaders. */
final class StreamReader {
    private static final long SILENCE_NS = TimeUnit.SECONDS.toNanos(4);
    private static final long DELAY_MILLIS = 250;

    /** The limits on streams are each router's own. */
    private static final int FULL = 429;

    private StreamReader() {}

    /** Hears each message, and says whether it wants another. */
    interface Listener {
        boolean heard(JsonNode message) throws IOException;
    }

    /** The path is asked for at each connection, so that it can have the latest cursor. */
    static void read(ApiClient api, Supplier<String> path, PrintWriter err, Listener listener)
            throws IOException, InterruptedException {
        api.get("/v1/me");
        int fullInARow = 0;
        while (true) {
            Inbox inbox = new Inbox();
            try {
                WebSocket socket = api.openSocket(path.get(), inbox).get();
                fullInARow = 0;
                try {
                    if (!follow(socket, inbox, listener)) {
                        return;
                    }
                    err.println("Lost the router; resuming on the next.");
                } finally {
                    socket.abort();
                }
            } catch (ExecutionException e) {
                if (e.getCause() instanceof WebSocketHandshakeException refused
                        && refused.getResponse().statusCode() < 500
                        && (refused.getResponse().statusCode() != FULL || ++fullInARow >= api.routerCount())) {
                    throw new IllegalStateException(
                            ApiClient.JSON
                                    .readTree(
                                            String.valueOf(refused.getResponse().body()))
                                    .path("detail")
                                    .asText(),
                            e);
                } else if (e.getCause() instanceof WebSocketHandshakeException busy
                        && busy.getResponse().statusCode() >= 500) {
                    fullInARow = 0;
                }
            }
            Thread.sleep(DELAY_MILLIS);
        }
    }

    /** Returns whether the listener wants more. */
    private static boolean follow(WebSocket socket, Inbox inbox, Listener listener)
            throws IOException, InterruptedException {
        long heardNs = System.nanoTime();
        while (true) {
            String text = inbox.messages.poll(heardNs + SILENCE_NS - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (text == null || text.equals(Inbox.CLOSED)) {
                return true;
            }
            JsonNode message = ApiClient.JSON.readTree(text);
            if (!listener.heard(message)) {
                return false;
            }
            if (message.path("serving").asBoolean(true)) {
                heardNs = System.nanoTime();
            }
            socket.request(1);
        }
    }

    /** Holds one message at a time: the next is asked for when that one has been printed. */
    private static final class Inbox implements WebSocket.Listener {
        static final String CLOSED = "";

        final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        private final StringBuilder parts = new StringBuilder();

        @Override
        public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
            parts.append(part);
            if (last) {
                messages.add(parts.toString());
                parts.setLength(0);
            } else {
                socket.request(1);
            }
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
            messages.add(CLOSED);
            return null;
        }

        @Override
        public void onError(WebSocket socket, Throwable error) {
            messages.add(CLOSED);
        }
    }
}
