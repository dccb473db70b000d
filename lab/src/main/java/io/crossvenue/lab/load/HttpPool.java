package io.crossvenue.lab.load;

import io.crossvenue.lab.client.ReplyListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Kept-alive connections to one router, with one call on each. They grow, up to a bound, before any call waits. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpPool {
    private static final int REQUEST_BYTES = 512;

    private final HttpSockets sockets;
    private final int connectionsMax;
    private final List<Pooled> all = new ArrayList<>();
    private final Deque<Pooled> idle = new ArrayDeque<>();
    private final Deque<Exchange> waiting = new ArrayDeque<>();
    private boolean closed;

    HttpPool(HttpSockets sockets, int connectionsMax) {
        this.sockets = sockets;
        this.connectionsMax = connectionsMax;
    }

    /** The request writes itself once it has a connection. {@code asker}, if there is one, is told when the request has to wait, and may then withdraw it. */
    void send(Consumer<ByteBuf> request, @Nullable ReplyListener asker, Consumer<Response> then) {
        Pooled free = idle.poll();
        while (free != null && !free.channel.isActive()) {
            free = idle.poll();
        }
        if (free != null) {
            free.write(new Exchange(request, null, then));
            return;
        }
        if (asker != null) {
            asker.waits();
        }
        waiting.add(new Exchange(request, asker, then));
        grow();
    }

    /** Calls in progress are never answered. */
    void close() {
        closed = true;
        waiting.clear();
        all.forEach(connection -> connection.channel.close());
    }

    private void grow() {
        if (all.size() < connectionsMax && !waiting.isEmpty()) {
            all.add(new Pooled(waiting.remove()));
        }
    }

    /** A status of 0 or less comes with a reason for its body. */
    @SuppressWarnings("ArrayRecordComponent") // It is read once, and never compared.
    record Response(int status, byte[] body) {
        /** In place of a status: the connection failed once the request may have left. */
        static final int BROKEN = 0;

        /** In place of a status: no connection could be made. */
        static final int UNSENT = -1;

        String text() {
            return new String(body, StandardCharsets.UTF_8);
        }
    }

    private record Exchange(
            Consumer<ByteBuf> request, @Nullable ReplyListener asker, Consumer<Response> then) {
        boolean leaves() {
            return asker == null || asker.leaves();
        }
    }

    /** Netty's events go through the loop, so that no answer comes during a call, and a bug in handling one stops the load. */
    private final class Pooled extends SimpleChannelInboundHandler<HttpObject> {
        private final Channel channel;
        private @Nullable Exchange current;
        private @Nullable HttpResponse head;
        private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
        private boolean connected;
        private boolean ended;

        Pooled(Exchange first) {
            current = first;
            channel = sockets.open(
                    () -> whileOpen(() -> opened(first)),
                    why -> whileOpen(() -> end(why)),
                    new HttpResponseDecoder(),
                    this);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message.decoderResult().isFailure()) {
                exceptionCaught(context, message.decoderResult().cause());
                return;
            }
            if (message instanceof HttpResponse begun) {
                head = begun;
                body = new ByteArrayOutputStream(HttpUtil.getContentLength(begun, 0));
            }
            if (message instanceof HttpContent part) {
                body.writeBytes(ByteBufUtil.getBytes(part.content()));
            }
            if (message instanceof LastHttpContent && head != null) {
                Response response = new Response(head.status().code(), body.toByteArray());
                if (!HttpUtil.isKeepAlive(head)) {
                    context.close();
                }
                head = null;
                later(() -> answered(response));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            later(() -> end(HttpSockets.why(cause)));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            later(() -> end("the connection closed"));
        }

        private void opened(Exchange first) {
            if (channel.isActive()) {
                connected = true;
                takeUp(first);
            }
        }

        private void takeUp(@Nullable Exchange first) {
            current = null;
            Exchange next = first;
            while (next != null && !next.leaves()) {
                next = waiting.poll();
            }
            if (next == null) {
                idle.push(this);
            } else {
                write(next);
            }
        }

        private void write(Exchange exchange) {
            current = exchange;
            ByteBuf request = channel.alloc().directBuffer(REQUEST_BYTES);
            exchange.request.accept(request);
            channel.writeAndFlush(request, channel.voidPromise());
        }

        private void answered(Response response) {
            Exchange exchange = current;
            if (exchange == null) {
                end("an answer came unasked");
                return;
            }
            current = null;
            if (channel.isActive()) {
                takeUp(waiting.poll());
            }
            exchange.then.accept(response);
        }

        private void end(String why) {
            ended = true;
            channel.close();
            all.remove(this);
            idle.remove(this);
            grow();
            if (current != null) {
                current.then.accept(new Response(
                        connected ? Response.BROKEN : Response.UNSENT, why.getBytes(StandardCharsets.UTF_8)));
            }
        }

        private void later(Runnable task) {
            sockets.loop().execute(() -> whileOpen(task));
        }

        private void whileOpen(Runnable task) {
            if (!closed && !ended) {
                task.run();
            }
        }
    }
}
