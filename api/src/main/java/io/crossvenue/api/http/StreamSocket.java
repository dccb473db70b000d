package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.StreamBacklog;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.platform.real.PendingConnections;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ServerWebSocket;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every stream's WebSocket does: it bounds its buffers, pings, and closes on a revoked key or a reader that has stopped. */
abstract class StreamSocket implements StreamOutbox.Socket {
    private static final Logger LOG = LoggerFactory.getLogger(OrderWebSocket.class);
    private static final short BROKEN = 1002;
    private static final short FAILED = 1011;
    private static final short TRY_ELSEWHERE = 1013;
    private static final short KEY_REVOKED = 4401;
    private static final short SILENT = 4408;
    static final short TOO_SLOW = 4429;

    private static final int WAITING_PONGS_MAX = 1_000;
    private static final int STALLED_SECONDS_MAX = 10;
    private static final int PING_SECONDS = 20;

    private static final long CLOSING_NS = TimeUnit.SECONDS.toNanos(2);

    final ApiThread apiThread;
    final Channel channel;
    final HttpCall call;
    private final Pings pings;
    private final FrameWriter frames;

    /** The kernel's own choice grows to megabytes, behind which a slow reader seems to have stopped and gets no ping. */
    private final int kernelBytes;

    private final CompletableFuture<HttpAnswer> ended = new CompletableFuture<>();

    private @Nullable ServerWebSocket socket;
    private boolean stopped;
    private int seconds;
    private int stalledSeconds;
    private int waitingPongs;

    /** Throws a {@link Refusal} unless the request is an upgrade. */
    StreamSocket(ApiThread apiThread, Capacity capacity, HttpCall call, Pings pings, int kernelBytes) {
        Refusal.require(
                call.request().canUpgradeToWebSocket(),
                call.normalizedPath() + " is a WebSocket, and this request is no upgrade to one");
        // Vert.x would refuse these by itself, with no code.
        Refusal.require(
                "13".equals(call.request().getHeader("Sec-WebSocket-Version"))
                        && call.request().headers().contains("Sec-WebSocket-Key"),
                "an upgrade needs Sec-WebSocket-Version: 13 and a Sec-WebSocket-Key");
        this.apiThread = apiThread;
        this.channel = HttpApi.channel(call.request().connection());
        this.call = call;
        this.pings = pings;
        this.frames = new FrameWriter(
                channel,
                new StreamBacklog(capacity.unsentFrames(), call.trader().name()),
                this::drained);
        this.kernelBytes = kernelBytes;
    }

    /** The socket has room, for the first time or again. */
    abstract void writeSoon();

    /** Called once, when nothing more will be written. */
    abstract void release();

    /** Whether the reader would do better at another router than at one that cannot reach these shards. */
    abstract boolean shouldLeave(List<Integer> lostShards);

    /** Called each second while the socket has room. */
    void beat() {}

    final boolean stopped() {
        return stopped;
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
        channel.config().setOption(ChannelOption.SO_SNDBUF, kernelBytes);
        frames.start(2 * kernelBytes);
        FrameReader.start(channel, this::pinged, frames::flush);
        opened.pongHandler(pong -> pings.answered())
                .exceptionHandler(failure -> close(BROKEN, "the connection failed"))
                .closeHandler(unused -> closed());
        checkKey();
        writeSoon();
    }

    private void drained() {
        stalledSeconds = 0;
        pings.stillQueued();
        waitingPongs = 0;
        writeSoon();
    }

    void closed() {
        end(HttpAnswer.empty(WebSockets.UPGRADED));
    }

    void notUpgraded(Throwable failure) {
        end(new Problem(RefusalCode.INVALID, "the WebSocket handshake failed").answer());
    }

    @Override
    public boolean writable() {
        return !stopped && socket != null && !socket.isClosed() && channel.isWritable();
    }

    @Override
    public void write(Buffer text, boolean first, boolean last) {
        stalledSeconds = 0;
        frames.write(text, first, last);
    }

    @Override
    public void flush() {
        frames.flush();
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

    /** A close frame would only queue behind the pongs. */
    private void pinged(ByteBuf payload) {
        waitingPongs = channel.isWritable() ? 0 : waitingPongs + 1;
        if (waitingPongs > WAITING_PONGS_MAX) {
            PendingConnections.drop(channel);
        } else if (!stopped) {
            frames.pong(payload);
        }
    }

    final void close(short code, String reason) {
        ServerWebSocket closing = socket;
        if (closing != null && !stopped) {
            stop();
            frames.flush();
            closing.close(code, reason);
            apiThread.loop().schedule(CLOSING_NS, () -> PendingConnections.drop(channel));
        }
    }

    private void end(HttpAnswer answer) {
        stop();
        ended.complete(answer);
    }

    private void stop() {
        if (!stopped) {
            stopped = true;
            release();
        }
    }
}
