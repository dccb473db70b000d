package io.crossvenue.lab.load;

import io.crossvenue.core.Time;
import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientWebSocket;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.WebSocket;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketConnectOptions;

/** A trader's own HTTP connections to one router, and their WebSocket stream. */
final class HttpLine implements TraderLine {
    private static final long PING_NS = 5_000 * Time.MILLIS;

    private final Loop loop;
    private final HttpCalls calls;
    private final String key;
    private final Listener listener;
    private final Future<WebSocket> connected;
    private boolean closed;

    HttpLine(Loop loop, HttpCalls calls, WebSocketClient streams, String key, Resume resume, Listener listener) {
        this.loop = loop;
        this.calls = calls;
        this.key = key;
        this.listener = listener;
        ClientWebSocket stream = streams.webSocket();
        stream.textMessageHandler(text -> whileOpen(() -> received(OrderMessage.read(text))));
        stream.closeHandler(nothing -> whileOpen(() -> fail("the stream closed")));
        stream.exceptionHandler(failure -> whileOpen(() -> fail(String.valueOf(failure.getMessage()))));
        WebSocketConnectOptions options = new WebSocketConnectOptions()
                .setURI("/v1/stream?live=true" + (resume.cursor().isEmpty() ? "" : "&cursor=" + resume.cursor()))
                .setAllowOriginHeader(false);
        options.putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + key);
        connected = stream.connect(options)
                .onFailure(failure -> whileOpen(() -> fail(String.valueOf(failure.getMessage()))));
        loop.schedule(PING_NS, this::ping);
    }

    @Override
    public void submit(PlannedOrder order, ReplyListener answer) {
        calls.submit(key, order, answer);
    }

    @Override
    public void cancel(PlannedOrder order, String orderId, ReplyListener answer) {
        calls.cancel(key, orderId, answer);
    }

    @Override
    public void close() {
        closed = true;
        calls.close();
        connected.onSuccess(WebSocket::close);
    }

    /** A router that lost power closes nothing. Only a write to it shows that the stream is gone. */
    private void ping() {
        if (!closed) {
            if (connected.succeeded()) {
                connected.result().writePing(Buffer.buffer());
            }
            loop.schedule(PING_NS, this::ping);
        }
    }

    private void received(OrderMessage message) {
        OrderUpdate order = message.order();
        if (order != null) {
            listener.streamed(order);
        }
        if (!message.cursor().isEmpty()) {
            listener.reached(message.cursor());
        }
        if (message.live()) {
            // Opens the first HTTP connection, so that the first order does not pay for it.
            calls.probe(found -> listener.up());
        }
    }

    private void fail(String why) {
        close();
        listener.down(why);
    }

    private void whileOpen(Runnable task) {
        loop.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }
}
