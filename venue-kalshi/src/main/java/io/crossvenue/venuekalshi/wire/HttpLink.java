package io.crossvenue.venuekalshi.wire;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.platform.Connection;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/1.1, and WebSocket after an upgrade, on one of the platform's connections. Netty serves only as a codec here, so
 * nothing is retried or redirected, and the simulator can run it.
 */
public final class HttpLink implements Connection.Handler {
    public static final String SUBJECT_HEADER = "X-Correlation-ID";

    private static final int MESSAGE_BYTES_MAX = 16 << 20;
    private static final int BACKLOG_BYTES_MAX = 32 << 20;

    private final EmbeddedChannel codec;
    private final Peer peer;
    private @Nullable Connection socket;
    private @Nullable WebSocketClientHandshaker handshake;

    /** Why this end closed, if it did. */
    private @Nullable String closedFor;

    /** What one end hears. */
    public interface Peer {
        default void opened() {}

        /** A request or a response, valid only during the call. */
        default void message(FullHttpMessage message) {}

        /** The server has agreed to {@link #requestUpgrade}. */
        default void upgraded() {}

        default void text(String frame) {}

        /** Everything that arrived together has been heard. */
        default void readEnded() {}

        /** Called once, whichever end closed. */
        void closed(String why);
    }

    private HttpLink(ChannelHandler http, Peer peer) {
        this.peer = peer;
        codec = new EmbeddedChannel(
                http, new HttpObjectAggregator(MESSAGE_BYTES_MAX), new WebSocketFrameAggregator(MESSAGE_BYTES_MAX));
        codec.config().setAllocator(new HeapAllocator());
    }

    public static HttpLink ofClient(Peer peer) {
        return new HttpLink(new HttpClientCodec(), peer);
    }

    public static HttpLink ofServer(Peer peer) {
        return new HttpLink(new HttpServerCodec(), peer);
    }

    public boolean isOpen() {
        return socket != null && closedFor == null;
    }

    public void send(FullHttpMessage message) {
        write(message);
    }

    public void send(JsonNode frame) {
        write(new TextWebSocketFrame(Unpooled.wrappedBuffer(KalshiJson.bytes(frame))));
    }

    public void respond(int status, JsonNode body) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(status),
                Unpooled.wrappedBuffer(KalshiJson.bytes(body)));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        HttpUtil.setContentLength(response, response.content().readableBytes());
        write(response);
    }

    public void ping() {
        write(new PingWebSocketFrame());
    }

    public void requestUpgrade(String path, HttpHeaders headers) {
        handshake = new SignedHandshake(path, headers, MESSAGE_BYTES_MAX);
        var unused = handshake.handshake(codec);
        drain();
    }

    /** Returns whether the request was a valid handshake, which has now been answered. */
    public boolean acceptUpgrade(FullHttpRequest request) {
        try {
            var unused = new WebSocketServerHandshaker13(request.uri(), null, false, MESSAGE_BYTES_MAX)
                    .handshake(codec, request);
        } catch (WebSocketHandshakeException e) {
            return false;
        }
        drain();
        return true;
    }

    public void flush() {
        if (socket != null) {
            socket.flush();
        }
    }

    public void pauseReading(boolean paused) {
        if (socket != null) {
            socket.pauseReading(paused);
        }
    }

    /** Also abandons a connection that has yet to open. */
    public void close(String why) {
        if (closedFor == null) {
            closedFor = why;
            if (socket != null) {
                socket.close();
            }
        }
    }

    @Override
    public void opened(Connection connection) {
        socket = connection;
        if (closedFor == null) {
            peer.opened();
        } else {
            connection.close();
        }
    }

    /** The peer is called outside the codec, which would otherwise swallow its exceptions. */
    @Override
    public void received(ByteBuffer bytes) {
        ByteBuf copy = Unpooled.buffer(bytes.remaining()).writeBytes(bytes);
        try {
            codec.writeInbound(copy);
        } catch (Exception e) {
            close("it sent something unreadable: " + e);
        }
        for (Object next = codec.readInbound(); next != null && isOpen(); next = codec.readInbound()) {
            hear(next);
        }
        if (isOpen()) {
            peer.readEnded();
        }
    }

    @Override
    public void closed(String why) {
        closedFor = Objects.requireNonNullElse(closedFor, why);
        peer.closed(closedFor);
    }

    private void hear(Object next) {
        if (next instanceof TextWebSocketFrame frame) {
            peer.text(frame.text());
        } else if (next instanceof PingWebSocketFrame ping) {
            write(new PongWebSocketFrame(ping.content().copy()));
        } else if (next instanceof CloseWebSocketFrame frame) {
            close("the other end closed the WebSocket with " + frame.statusCode());
        } else if (next instanceof FullHttpMessage message
                && message.decoderResult().isFailure()) {
            close("it sent something that is not HTTP");
        } else if (next instanceof FullHttpResponse response && handshake != null) {
            finishUpgrade(handshake, response);
        } else if (next instanceof FullHttpMessage message) {
            peer.message(message);
        }
        ReferenceCountUtil.release(next);
    }

    private void finishUpgrade(WebSocketClientHandshaker begun, FullHttpResponse response) {
        try {
            begun.finishHandshake(codec, response);
        } catch (WebSocketHandshakeException e) {
            close("the WebSocket was refused with " + response.status());
            return;
        }
        codec.runPendingTasks();
        peer.upgraded();
    }

    private void write(Object message) {
        if (isOpen()) {
            var unused = codec.writeAndFlush(message);
            drain();
        }
    }

    private void drain() {
        for (ByteBuf bytes = codec.readOutbound(); bytes != null; bytes = codec.readOutbound()) {
            if (bytes.isReadable()) {
                Objects.requireNonNull(socket).send(bytes.nioBuffer());
            }
        }
        if (Objects.requireNonNull(socket).backlogBytes() > BACKLOG_BYTES_MAX) {
            close("the other end reads too slowly");
        }
    }

    /** Its buffers are plain arrays, so a link that closes leaves nothing to release. */
    private static final class HeapAllocator extends AbstractByteBufAllocator {
        @Override
        protected ByteBuf newHeapBuffer(int capacity, int most) {
            return new UnpooledHeapByteBuf(this, capacity, most);
        }

        @Override
        protected ByteBuf newDirectBuffer(int capacity, int most) {
            return newHeapBuffer(capacity, most);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return false;
        }
    }
}
