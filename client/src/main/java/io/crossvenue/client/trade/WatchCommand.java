package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import java.io.IOException;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Follows a trader's orders, and resumes on the next router when one dies, falls silent or loses its leaders. */
@Command(name = "watch", description = "Print each change to your orders as it happens, until Ctrl-C.")
public final class WatchCommand extends ApiCommand {
    private static final long SILENCE_NS = TimeUnit.SECONDS.toNanos(4);
    private static final long DELAY_MILLIS = 250;

    @Option(names = "--count", description = "Stop after this many updates.")
    long count = Long.MAX_VALUE;

    @Option(names = "--cursor", description = "Resume after the update that had this cursor.")
    String cursor = "";

    @Option(names = "--small", description = "Ask for small updates, without ended children and earlier fills.")
    boolean small;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        api.get("/v1/me");
        while (count > 0) {
            Inbox inbox = new Inbox();
            try {
                WebSocket socket = api.openSocket(
                                "/v1/stream?live=true&heartbeat=true&small=" + small + "&cursor="
                                        + ApiClient.escape(cursor),
                                inbox)
                        .get();
                try {
                    follow(socket, inbox);
                } finally {
                    socket.abort();
                }
            } catch (ExecutionException e) {
                if (e.getCause() instanceof WebSocketHandshakeException refused
                        && refused.getResponse().statusCode() < 500) {
                    throw new IllegalStateException(
                            ApiClient.JSON
                                    .readTree(
                                            String.valueOf(refused.getResponse().body()))
                                    .path("detail")
                                    .asText(),
                            e);
                }
            }
            Thread.sleep(count > 0 ? DELAY_MILLIS : 0);
        }
    }

    private void follow(WebSocket socket, Inbox inbox) throws IOException, InterruptedException {
        long heardNs = System.nanoTime();
        while (count > 0) {
            String text = inbox.messages.poll(heardNs + SILENCE_NS - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (text == null || text.equals(Inbox.CLOSED)) {
                err().println("Lost the router; resuming on the next.");
                return;
            }
            JsonNode message = ApiClient.JSON.readTree(text);
            cursor = message.path("cursor").asText(cursor);
            if (message.has("orderId")) {
                count--;
                show(
                        message,
                        (out, order) -> out.line(
                                order,
                                "{updatedAt}  {orderId}  {side} {contract} {outcome} {limit}  {status}"
                                        + OrderView.progress(order)));
                if (out().checkError()) {
                    count = 0; // Whatever read our output has gone.
                }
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
