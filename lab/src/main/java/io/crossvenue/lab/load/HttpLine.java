package io.crossvenue.lab.load;

import io.crossvenue.core.Time;
import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;

/** A trader's own HTTP connections to one router, and their WebSocket stream. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpLine implements TraderLine {
    private static final long PING_NS = 5_000 * Time.MILLIS;

    private final Loop loop;
    private final HttpCalls calls;
    private final String key;
    private final Listener listener;
    private final Channel stream;
    private boolean upgraded;
    private boolean heardSincePing = true;
    private boolean closed;

    HttpLine(HttpSockets sockets, int connectionsMax, String key, Resume resume, Listener listener) {
        loop = sockets.loop();
        calls = new HttpCalls(sockets, connectionsMax);
        this.key = key;
        this.listener = listener;
        String path = "/v1/stream?live=true" + (resume.cursor().isEmpty() ? "" : "&cursor=" + resume.cursor());
        WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri(sockets.url().resolve(path))
                .customHeaders(new DefaultHttpHeaders().add(HttpHeaderNames.AUTHORIZATION, "Bearer " + key))
                .generateOriginHeader(false)
                .maxFramePayloadLength(HttpSockets.MESSAGE_BYTES_MAX)
                .dropPongFrames(false)
                .withUTF8Validator(false) // The JSON parser checks it.
                .build();
        stream = sockets.open(
                () -> {},
                why -> whileOpen(() -> fail(why)),
                new HttpClientCodec(),
                new HttpObjectAggregator(HttpSockets.MESSAGE_BYTES_MAX),
                new WebSocketClientProtocolHandler(config),
                new WebSocketFrameAggregator(HttpSockets.MESSAGE_BYTES_MAX),
                new StreamReader());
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
        stream.close();
    }

    /** A router that lost power closes nothing, and writes to it succeed. Only its silence shows that it is gone. */
    private void ping() {
        if (closed) {
            return;
        }
        if (!heardSincePing) {
            fail("the stream did not answer a ping");
            return;
        }
        heardSincePing = !upgraded;
        if (upgraded) {
            stream.writeAndFlush(new PingWebSocketFrame());
        }
        loop.schedule(PING_NS, this::ping);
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

    private final class StreamReader extends SimpleChannelInboundHandler<WebSocketFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
            heardSincePing = true;
            if (frame instanceof TextWebSocketFrame) {
                byte[] text = ByteBufUtil.getBytes(frame.content());
                whileOpen(() -> received(OrderMessage.read(text)));
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
                upgraded = true;
            } else if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_TIMEOUT) {
                whileOpen(() -> fail("the stream's handshake was not answered"));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            whileOpen(() -> fail(HttpSockets.why(cause)));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            whileOpen(() -> fail("the stream closed"));
        }
    }
}
