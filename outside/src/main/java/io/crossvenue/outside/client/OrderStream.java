package io.crossvenue.outside.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.outside.record.Event;
import io.crossvenue.outside.record.Event.Push;
import io.crossvenue.outside.record.Event.SmallPush;
import io.crossvenue.outside.record.Json;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import java.net.URI;
import java.net.http.WebSocket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A trader's WebSocket, which is resumed from its cursor on a random router whenever it drops. */
final class OrderStream {
    private static final long SILENCE_MAX = 3 * Micros.SECOND;

    private final Caller caller;
    private final Kind kind;
    private final CountDownLatch live = new CountDownLatch(1);
    private final Map<String, Long> versionsHeard = new HashMap<>();
    private String cursor = "";
    private int connections;
    private @Nullable Connection current;
    private volatile boolean stopped;

    enum Kind {
        WHOLE,
        SMALL,
        DROP_COPY
    }

    OrderStream(Caller caller, Kind kind) {
        this.kind = kind;
        this.caller = caller;
    }

    /** Keeps a connection open until {@link #stop}. */
    void run() throws InterruptedException {
        while (!stopped) {
            Connection connection = new Connection();
            try {
                WebSocket socket = caller.routers()
                        .http()
                        .newWebSocketBuilder()
                        .header("Authorization", "Bearer " + caller.key())
                        .connectTimeout(Routers.TIMEOUT)
                        .buildAsync(resumeWith(connection), connection)
                        .get();
                while (!stopped && healthy(connection)) {
                    Thread.sleep(20);
                }
                socket.abort();
            } catch (ExecutionException refused) {
                Chance.pause(100, 400);
            }
        }
    }

    /** A stream owes nothing from before its first cursor, so trading waits for that. */
    void awaitLive() throws InterruptedException {
        if (!live.await(2, TimeUnit.MINUTES)) {
            throw new IllegalStateException("No router opened a stream for " + caller.trader());
        }
    }

    synchronized boolean hasHeard(List<OrderView> orders) {
        return orders.stream().allMatch(order -> versionsHeard.getOrDefault(order.orderId(), -1L) >= order.version());
    }

    synchronized void drop() {
        current = null;
    }

    void stop() {
        stopped = true;
    }

    private synchronized URI resumeWith(Connection connection) {
        current = connection;
        connections++;
        String router = Chance.oneOf(caller.routers().urls()).toString().replaceFirst("^http", "ws");
        return URI.create(router)
                .resolve((kind == Kind.DROP_COPY ? "/v1/admin/stream" : "/v1/stream") + "?live=true&heartbeat=true"
                        + (kind == Kind.SMALL ? "&small=true" : "")
                        + (cursor.isEmpty() ? "" : "&cursor=" + Request.encode(cursor)));
    }

    private synchronized boolean healthy(Connection connection) {
        return connection.equals(current) && Micros.now() - connection.servedAt < SILENCE_MAX;
    }

    private synchronized void hear(Connection connection, String text) {
        if (!connection.equals(current)) {
            return;
        }
        JsonNode message = Json.read(text, JsonNode.class);
        if (message.path("serving").asBoolean(true)) {
            connection.servedAt = Micros.now();
        }
        if (message.has("orderId")) {
            OrderView order = Json.read(text, OrderView.class);
            versionsHeard.merge(order.orderId(), order.version(), Math::max);
            caller.record(
                    switch (kind) {
                        case WHOLE -> new Push(Micros.now(), caller.trader(), order);
                        case SMALL -> new SmallPush(Micros.now(), caller.trader(), connections, order);
                        case DROP_COPY -> new Event.Copy(Micros.now(), order);
                    });
        }
        cursor = message.path("cursor").asText(cursor);
        if (message.has("live")) {
            live.countDown();
        }
    }

    private final class Connection implements WebSocket.Listener {
        private final StringBuilder text = new StringBuilder();
        private volatile long servedAt = Micros.now();

        @Override
        public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
            text.append(part);
            if (last) {
                hear(this, text.toString());
                text.setLength(0);
            }
            socket.request(1);
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
            servedAt = 0;
            return null;
        }

        @Override
        public void onError(WebSocket socket, Throwable error) {
            servedAt = 0;
        }
    }
}
