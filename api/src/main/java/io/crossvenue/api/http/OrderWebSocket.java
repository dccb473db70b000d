package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.real.PendingConnections;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.core.http.WebSocketFrame;
import io.vertx.core.http.WebSocketFrameType;
import io.vertx.core.http.impl.websocket.WebSocketFrameImpl;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.impl.VertxHandler;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One trader's updates on one WebSocket. A reader that falls too far behind is cut off, and resumes from its last cursor. */
final class OrderWebSocket implements Front.StreamListener, StreamOutbox.Socket {

    private static final Logger LOG = LoggerFactory.getLogger(OrderWebSocket.class);
    private static final short BROKEN = 1002;
    private static final short FAILED = 1011;
    private static final short TRY_ELSEWHERE = 1013;
    private static final short KEY_REVOKED = 4401;
    private static final short SILENT = 4408;
    private static final short TOO_SLOW = 4429;
    private static final int SOCKET_BYTES_MAX = 256 << 10;
    /** The kernel's own choice grows to megabytes, behind which a slow reader seems to have stopped and gets no ping. */
    private static final int KERNEL_BYTES = 128 << 10;

    private static final int FLUSHES_JOINED_MAX = 256;
    private static final int WAITING_MAX = 20_000;
    private static final int WAITING_PONGS_MAX = 1_000;
    private static final int STALLED_SECONDS_MAX = 10;
    private static final int PING_SECONDS = 20;

    private static final long PAGE_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long CLOSING_NS = TimeUnit.SECONDS.toNanos(2);

    private final ApiThread apiThread;
    private final Channel channel;
    private final HttpCall call;
    private final boolean wantsLive;
    private final boolean wantsHeartbeat;
    private final Pings pings;
    private final StreamOutbox outbox;
    private final CompletableFuture<HttpAnswer> ended = new CompletableFuture<>();
    private final Front.Subscription subscription;
    private @Nullable ServerWebSocket socket;
    private Cursor reached = Cursor.START;
    private boolean hasCursor;
    private boolean stopped;
    private int seconds;
    private int stalledSeconds;

    private int waitingPongs;

    OrderWebSocket(ApiThread apiThread, HttpCall call, Query query) {
        this.apiThread = apiThread;
        this.channel = HttpApi.channel(call.request().connection());
        this.call = call;
        this.wantsLive = query.flag("live");
        this.wantsHeartbeat = query.flag("heartbeat");
        this.hasCursor = !query.cursor().positions().isEmpty();
        this.pings = new Pings(wantsHeartbeat);
        this.outbox = new StreamOutbox(apiThread.loop(), this, text -> call.offLoop(text::get), query.flag("small"));
        this.subscription = apiThread.front().stream(call.trader().name(), query.cursor(), this);
    }

    CompletableFuture<HttpAnswer> ended() {
        return ended;
    }

    void upgraded(ServerWebSocket opened) {
        socket = opened;
        if (opened.isClosed()) {
            closed();
            return;
        }
        channel.config().setOption(ChannelOption.SO_SNDBUF, KERNEL_BYTES);
        // Vert.x flushes each frame. This goes just below it, and so above TLS, which would make a record of each.
        channel.pipeline()
                .addBefore(
                        channel.pipeline().context(VertxHandler.class).name(),
                        null,
                        new FlushConsolidationHandler(FLUSHES_JOINED_MAX, true));
        opened.setWriteQueueMaxSize(SOCKET_BYTES_MAX)
                .drainHandler(unused -> {
                    stalledSeconds = 0;
                    pings.stillQueued();
                    waitingPongs = 0;
                    outbox.writeSoon();
                })
                .frameHandler(this::received)
                .pongHandler(pong -> pings.answered())
                .exceptionHandler(failure -> close(BROKEN, "the connection failed"))
                .closeHandler(unused -> closed());
        checkKey();
        outbox.writeSoon();
    }

    void closed() {
        end(HttpAnswer.empty(OrderStreams.UPGRADED));
    }

    void notUpgraded(Throwable failure) {
        end(new Problem(RefusalCode.INVALID, "the WebSocket handshake failed").answer());
    }

    /** While a shard is down there may be no other message, and a client that moves on needs a cursor. */
    @Override
    public void opened(Cursor at) {
        reached = at;
        call.request().response().putHeader(TimingHeaders.CURSOR, at.text());
        beat();
    }

    @Override
    public void changed(Order order, Cursor after) {
        if (stopped) {
            return;
        }
        reached = after;
        outbox.add(order, after);
        if (outbox.size() > WAITING_MAX) {
            close(TOO_SLOW, "more than " + WAITING_MAX + " orders are waiting; resume from your last cursor");
        }
    }

    @Override
    public void live(Cursor at) {
        reached = at;
        if (wantsLive) {
            outbox.addAfterAll(() ->
                    JsonOut.render(at, (out, cursor) -> out.flag("live", true).text("cursor", cursor.text())));
        }
    }

    @Override
    public void whenReady(Runnable nextPage) {
        if (outbox.size() <= WAITING_MAX / 4) {
            nextPage.run();
        } else {
            apiThread.loop().schedule(PAGE_WAIT_NS, () -> whenReady(nextPage));
        }
    }

    @Override
    public boolean writable() {
        return !stopped && socket != null && !socket.isClosed() && !socket.writeQueueFull();
    }

    @Override
    public void write(Buffer text, boolean first, boolean last) {
        hasCursor |= last;
        WebSocketFrameType type = first ? WebSocketFrameType.TEXT : WebSocketFrameType.CONTINUATION;
        Objects.requireNonNull(socket)
                .writeFrame(new WebSocketFrameImpl(type, ((BufferInternal) text).getByteBuf(), last));
    }

    @Override
    public void failed(Throwable cause) {
        LOG.error("A stream failed", cause);
        close(FAILED, "the router failed on this stream; resume from your last cursor");
    }

    void checkKey() {
        if (!call.keyValidIn(apiThread.front().desk())) {
            close(KEY_REVOKED, "the key has been revoked");
        }
    }

    /** A heartbeat says that the router is not serving, and a reader with no cursor would lose its place by moving. */
    boolean shouldLeaveALostShard() {
        return !wantsHeartbeat && hasCursor;
    }

    void sendElsewhere(String why) {
        close(TRY_ELSEWHERE, why);
    }

    void secondPassed() {
        if (!writable()) {
            if (++stalledSeconds >= STALLED_SECONDS_MAX) {
                close(TOO_SLOW, "nothing was read for " + STALLED_SECONDS_MAX + " s; resume from your last cursor");
            }
            return;
        }
        beat();
        if (++seconds % PING_SECONDS != 0) {
            return;
        }
        if (pings.sendAnother()) {
            Objects.requireNonNull(socket).writePing(Buffer.buffer(0));
        } else {
            close(SILENT, Pings.UNANSWERED_MAX + " pings were not answered; resume from your last cursor");
        }
    }

    /** The cursor is taken now, since orders that come later are written after this heartbeat. */
    private void beat() {
        if (wantsHeartbeat) {
            Cursor at = reached;
            outbox.add(
                    "heartbeat",
                    () -> JsonOut.render(
                            apiThread.front(),
                            (out, front) -> out.flag("heartbeat", true)
                                    .flag("serving", front.ready())
                                    .text("cursor", at.text())));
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
            outbox.clear();
            apiThread.loop().execute(subscription::close);
        }
    }
}
