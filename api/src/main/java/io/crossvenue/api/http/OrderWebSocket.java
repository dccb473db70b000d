package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.CutOff;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.OrderJson;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.real.PendingConnections;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.netty.channel.Channel;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.http.WebSocketFrame;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One trader's updates on one WebSocket. While the socket is full, only the newest state of each order waits, in the
 * order of the last changes, so each cursor still covers only what was sent before it. A reader that falls too far
 * behind is cut off, and resumes from its last cursor.
 */
final class OrderWebSocket implements Front.StreamListener {
    private static final short BROKEN = 1002;
    private static final short TRY_ELSEWHERE = 1013;
    private static final short KEY_REVOKED = 4401;
    private static final short SILENT = 4408;
    private static final short TOO_SLOW = 4429;
    private static final int SOCKET_BYTES_MAX = 256 << 10;
    private static final int WAITING_MAX = 20_000;
    private static final int WAITING_PONGS_MAX = 1_000;
    private static final int STALLED_SECONDS_MAX = 10;
    private static final int PING_SECONDS = 20;
    private static final int UNANSWERED_PINGS_MAX = 3;
    private static final long CLOSING_NS = TimeUnit.SECONDS.toNanos(2);
    /** The place in the queue of the one message that is no order. */
    private static final String LIVE = "";

    private final ApiThread apiThread;
    private final Channel channel;
    private final HttpCall call;
    private final boolean wantsLive;
    private final boolean wantsHeartbeat;
    private final Map<String, Supplier<Buffer>> waiting = new LinkedHashMap<>();
    private final CompletableFuture<HttpAnswer> ended = new CompletableFuture<>();
    private final Front.Subscription subscription;
    private @Nullable ServerWebSocket socket;
    private boolean stopped;
    private int seconds;
    private int stalledSeconds;
    private int unansweredPings;
    private int waitingPongs;

    OrderWebSocket(ApiThread apiThread, HttpCall call, Query query) {
        this.apiThread = apiThread;
        this.channel = HttpApi.channel(call.request().connection());
        this.call = call;
        this.wantsLive = query.flag("live");
        this.wantsHeartbeat = query.flag("heartbeat");
        this.subscription = apiThread.front().stream(call.trader().name(), query.cursor(), this);
    }

    CompletableFuture<HttpAnswer> ended() {
        return ended;
    }

    void upgraded(ServerWebSocket opened) {
        socket = opened;
        if (opened.isClosed()) {
            end(HttpAnswer.empty(OrderStreams.UPGRADED));
            return;
        }
        opened.setWriteQueueMaxSize(SOCKET_BYTES_MAX)
                .drainHandler(unused -> {
                    stalledSeconds = 0;
                    waitingPongs = 0;
                    flush();
                })
                .frameHandler(this::received)
                .pongHandler(pong -> unansweredPings = 0)
                .exceptionHandler(failure -> close(BROKEN, "the connection failed"))
                .closeHandler(unused -> end(HttpAnswer.empty(OrderStreams.UPGRADED)));
        checkKey();
        flush();
    }

    void notUpgraded(Throwable failure) {
        end(new Problem(400, "the WebSocket handshake failed").answer());
    }

    @Override
    public void changed(Order order, Cursor after) {
        send(
                order.id(),
                () -> JsonOut.render(order, (out, state) -> {
                    OrderJson.order(out, state);
                    out.text("cursor", after.text());
                }));
    }

    @Override
    public void live(Cursor at) {
        if (wantsLive) {
            send(
                    LIVE,
                    () -> JsonOut.render(
                            at, (out, cursor) -> out.flag("live", true).text("cursor", cursor.text())));
        }
    }

    void checkKey() {
        if (!call.keyValidIn(apiThread.front().desk())) {
            close(KEY_REVOKED, "the key has been revoked");
        }
    }

    void sendElsewhere() {
        close(TRY_ELSEWHERE, CutOff.WHY);
    }

    void secondPassed() {
        ServerWebSocket writable = writable();
        if (writable == null) {
            if (++stalledSeconds >= STALLED_SECONDS_MAX) {
                close(TOO_SLOW, "nothing was read for " + STALLED_SECONDS_MAX + " s; resume from your last cursor");
            }
            return;
        }
        if (wantsHeartbeat) {
            writable.writeTextMessage(JsonOut.render(
                            apiThread.front(),
                            (out, front) -> out.flag("heartbeat", true).flag("serving", front.ready()))
                    .toString());
        }
        if (++seconds % PING_SECONDS != 0) {
            return;
        }
        if (unansweredPings++ < UNANSWERED_PINGS_MAX) {
            writable.writePing(Buffer.buffer(0));
        } else {
            close(SILENT, UNANSWERED_PINGS_MAX + " pings were not answered; resume from your last cursor");
        }
    }

    /** Vert.x queues a pong for every ping, however full the socket is. A close frame would only queue behind them. */
    private void received(WebSocketFrame frame) {
        if (channel.isWritable()) {
            waitingPongs = 0;
        } else if (frame.isPing() && ++waitingPongs > WAITING_PONGS_MAX) {
            PendingConnections.drop(channel);
        }
    }

    private void send(String key, Supplier<Buffer> message) {
        if (stopped) {
            return;
        }
        waiting.remove(key);
        waiting.put(key, message);
        flush();
        if (waiting.size() > WAITING_MAX) {
            close(TOO_SLOW, "more than " + WAITING_MAX + " orders are waiting; resume from your last cursor");
        }
    }

    /** A write can call back into this class, so no iterator is held across one. */
    private void flush() {
        for (ServerWebSocket out = writable(); out != null && !waiting.isEmpty(); out = writable()) {
            Iterator<Supplier<Buffer>> oldest = waiting.values().iterator();
            Supplier<Buffer> message = oldest.next();
            oldest.remove();
            out.writeTextMessage(message.get().toString());
        }
    }

    private @Nullable ServerWebSocket writable() {
        return stopped || socket == null || socket.isClosed() || socket.writeQueueFull() ? null : socket;
    }

    private void close(short code, String reason) {
        ServerWebSocket closing = socket;
        if (closing != null && !stopped) {
            stop();
            closing.close(code, reason);
            apiThread.loop().schedule(CLOSING_NS, () -> PendingConnections.drop(channel));
        }
    }

    private void end(HttpAnswer answer) {
        stop();
        ended.complete(answer);
    }

    /** The front may be in the middle of calling us, so it hears of this afterwards. */
    private void stop() {
        if (!stopped) {
            stopped = true;
            waiting.clear();
            apiThread.loop().execute(subscription::close);
        }
    }
}
