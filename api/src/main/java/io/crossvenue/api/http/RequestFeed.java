package io.crossvenue.api.http;

import io.crossvenue.api.ReadClock;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.PendingConnections;
import io.crossvenue.router.call.Timing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.DefaultByteBufHolder;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives Vert.x a connection's requests one at a time, each once the last answer is in the socket. So a client that reads
 * nothing costs one answer and little input. When the client has gone, the channel stays open until all that it sent has
 * been passed on, since that may hold cancels. Used only on the connection's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestFeed {
    /** Decoded, the shortest header takes some forty times its bytes. */
    static final int HEADER_LINES_MAX = 100;

    private final long halfClosedNs;
    private final Channel channel;
    private final Loop loop;
    private final ReadClock.Line line;
    private final UnreadInput input;
    private final HeldClient held;
    private final Listener listener;
    private final Bytes bytes = new Bytes();
    private final Messages messages = new Messages();
    private final List<ChannelHandler> handlers = List.of(new Resets(), bytes, messages);
    private final Runnable turn = this::takeTurn;
    private final Deque<Decoded> decoded = new ArrayDeque<>();
    /** Of the bytes that are being decoded. */
    private ReadClock.@Nullable Span decoding;
    /** Of the message that was passed on last, or that waits for its turn. */
    private ReadClock.@Nullable Span passed;

    private final RequestBounds bounds = new RequestBounds();
    /** Null unless that was the last request, and the decoder has had nothing since. */
    private @Nullable RepeatedHead lastSubmit;

    private boolean first = true;
    /** Those that the decoder has taken since it last gave anything. */
    private int undecodedLines;

    /** The next request is in the {@link Intake}'s queue. */
    private boolean queued;

    private boolean itsTurn;
    private boolean inBody;
    private boolean answering;
    /** The size of an answer that has been written and is not yet in the socket; else negative. */
    private long leavingBytes = -1;

    private boolean stuck;
    private boolean feeding;
    private boolean farewell;
    private boolean reset;
    private boolean halfClosed;
    private boolean gone;

    /** Whether an answer has begun and not ended, as an export's does. */
    private boolean midAnswer;

    private long answeredNs;

    /** Hears what becomes of the connection. */
    interface Listener {
        /** The socket has no room for the rest of an answer. Returns whether the router may keep it. */
        boolean stuck(long bytes);

        void unstuck();

        Intake intake();

        /** No answer will reach the client any more. */
        void gone();

        /**
         * What serves this whole request in place of Vert.x, and then calls {@link #answer}; null if Vert.x must have it.
         *
         * @param repeated the last request was served so, and had the same head but for its length and date
         */
        @Nullable
        Runnable quickly(HttpRequest head, boolean repeated, ByteBuf body);
    }

    /** In place of a message: the request that is being read has waited for the router. */
    private static final Object HELD = new Object();

    private record Decoded(Object message, ReadClock.Span span) {}

    /** A whole answer that needs no encoder. */
    private static final class Encoded extends DefaultByteBufHolder {
        Encoded(ByteBuf answer) {
            super(answer);
        }
    }

    RequestFeed(
            Channel channel,
            Loop loop,
            ReadClock.Line line,
            UnreadInput input,
            Duration halfClosed,
            Listener listener) {
        halfClosedNs = halfClosed.toNanos();
        this.channel = channel;
        this.loop = loop;
        this.line = line;
        answeredNs = loop.nowNs() - halfClosedNs;
        held = new HeldClient(loop);
        this.input = input;
        this.listener = listener;
    }

    void start() {
        ChannelPipeline pipeline = channel.pipeline();
        pipeline.addFirst(handlers.get(0));
        pipeline.addBefore(pipeline.context(HttpRequestDecoder.class).name(), null, bytes);
        pipeline.addAfter(pipeline.context(HttpResponseEncoder.class).name(), null, messages);
        AdaptiveRecvByteBufAllocator buffers = new AdaptiveRecvByteBufAllocator(64, 2_048, UnreadInput.READ_BYTES_MAX);
        channel.config().setRecvByteBufAllocator(buffers.maxMessagesPerRead(16));
        outliveClient(true);
        channel.closeFuture().addListener(closed -> closed());
    }

    /** Puts a handler where it sees the connection's bytes after TLS, and before this feed. */
    void addAhead(ChannelHandler handler) {
        channel.pipeline().addBefore(channel.pipeline().context(bytes).name(), null, handler);
    }

    /** Leaves the connection open for another to serve. Returns false, and changes nothing, if a request is under way or may have been held up. */
    boolean letGo() {
        if (idle() && !gone && held.sinceNs().isEmpty()) {
            bytes.context = null;
            handlers.forEach(channel.pipeline()::remove);
            return true;
        }
        return false;
    }

    /** Whether every request whose head has been read has had its whole answer. */
    boolean idle() {
        return !answering && leavingBytes < 0 && !inBody && nothingFollows() && !input.isCut();
    }

    boolean nothingFollows() {
        return decoded.isEmpty() && input.isEmpty();
    }

    /** When the request that has just been passed on came. */
    Timing timing() {
        OptionalLong begunNs = held.sinceNs();
        ReadClock.Span span = Objects.requireNonNull(passed);
        return begunNs.isPresent() ? line.next(span, begunNs.getAsLong()) : line.next(span);
    }

    /** For a request that Vert.x has not seen. It passes Vert.x's handlers all the same, so that the connection does not look idle. */
    void answer(HttpAnswer answer, boolean last) {
        channel.writeAndFlush(new Encoded(answer.encode(channel.alloc(), last)));
    }

    /** A submit that is waiting for its slice begins now, because the connection's room is needed. */
    void hurry() {
        if (queued) {
            takeTurn();
        }
    }

    boolean gone() {
        return gone;
    }

    /** Closes the connection once what has been read from it has been passed on. */
    void end() {
        input.cut();
        leave();
    }

    private void inputEnded() {
        if (reset || passed == null) {
            end();
        } else if (!halfClosed) {
            halfClosed = true;
            input.cut();
            leaveUnlessAnswered();
            feedSoon();
        }
    }

    /** Writing to a client that has gone brings a reset, so an answer that has begun needs no deadline here. */
    private void leaveUnlessAnswered() {
        long now = loop.nowNs();
        long waitedNs = midAnswer || leavingBytes >= 0
                ? 0
                : Math.min(
                        now - answeredNs, now - Objects.requireNonNull(passed).latestNs());
        if (waitedNs >= halfClosedNs) {
            leave();
        } else if (!gone) {
            loop.schedule(halfClosedNs - waitedNs, this::leaveUnlessAnswered);
        }
    }

    private void leave() {
        if (!gone) {
            gone = true;
            listener.gone();
        }
        feedSoon();
    }

    private void outliveClient(boolean on) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, on);
        channel.config().setAutoClose(!on);
    }

    private void feedSoon() {
        if (gone || halfClosed || !decoded.isEmpty() || !input.isEmpty()) {
            channel.eventLoop().execute(this::feed);
        }
    }

    private void feed() {
        ChannelHandlerContext decoder = bytes.context;
        if (feeding || decoder == null) {
            return;
        }
        feeding = true;
        try {
            while (channel.isOpen() && (inBody || !(answering || (leavingBytes >= 0 && !gone))) && step(decoder)) {}
            decoder.fireChannelReadComplete();
        } finally {
            feeding = false;
        }
        boolean owesAnswer = halfClosed && !gone && ((answering && !inBody) || leavingBytes >= 0);
        if (input.isCut() && input.isEmpty() && decoded.isEmpty() && !owesAnswer) {
            PendingConnections.drop(channel);
        }
    }

    /** Passes one message on, or decodes some more. Returns false if there is nothing to do. */
    private boolean step(ChannelHandlerContext decoder) {
        Decoded next = decoded.peekFirst();
        if (next != null && next.message instanceof HttpRequest head && Intake.isFor(head) && !mayBegin()) {
            passed = next.span;
            return false;
        }
        if (next != null) {
            pass(decoded.removeFirst());
            return true;
        }
        UnreadInput.Slice slice = input.next();
        if (slice == null) {
            return false;
        }
        decoding = slice.span();
        decode(slice.bytes(), decoder);
        if (!decoded.isEmpty()) {
            undecodedLines = 0;
            decoded.addLast(new Decoded(decoded.removeLast().message, slice.end()));
        } else if (undecodedLines > HEADER_LINES_MAX) {
            refuseHeaders(slice.span());
        }
        if (slice.endsHeldBurst() && (decoded.isEmpty() || !(decoded.getLast().message instanceof LastHttpContent))) {
            decoded.addLast(new Decoded(HELD, slice.end()));
        }
        return true;
    }

    private void decode(ByteBuf slice, ChannelHandlerContext decoder) {
        RepeatedHead last = lastSubmit;
        LastHttpContent repeat = last == null ? null : last.bodyOf(slice);
        if (last != null && repeat != null) {
            slice.release();
            decoded.addLast(new Decoded(last.decoded, Objects.requireNonNull(decoding)));
            decoded.addLast(new Decoded(repeat, decoding));
            return;
        }
        lastSubmit = null;
        byte[] fromStart = bounds.between() ? ByteBufUtil.getBytes(slice) : null;
        undecodedLines += bounds.decoding(slice);
        decoder.fireChannelRead(slice);
        Object begun = decoded.isEmpty() ? null : decoded.getFirst().message;
        Object body = decoded.isEmpty() ? null : decoded.getLast().message;
        bounds.decoded(begun, body);
        if (fromStart != null
                && bounds.between()
                && begun instanceof HttpRequest head
                && body instanceof LastHttpContent content
                && Intake.isFor(head)) {
            lastSubmit = RepeatedHead.of(
                    head,
                    Arrays.copyOf(
                            fromStart, fromStart.length - content.content().readableBytes()));
        }
    }

    /**
     * Of the submit that is next. If it must wait, the feeding goes on when its turn has come. One whose client has gone is
     * only dropped, so it does not wait: traders who have moved on would keep their places, and others' submits behind theirs.
     */
    private boolean mayBegin() {
        if (itsTurn || gone) {
            listener.intake().withdraw(turn);
            itsTurn = false;
            queued = false;
        } else if (!queued) {
            queued = !listener.intake().enter(turn);
        }
        return !queued;
    }

    private void takeTurn() {
        itsTurn = true;
        feed();
    }

    private void pass(Decoded next) {
        if (!inBody) {
            held.began(next.span.earliestNs());
        }
        // A client sends nothing until the router has done its part of the handshake.
        if (first && channel.pipeline().get(SslHandler.class) != null) {
            line.heldSinceOpening().ifPresent(held::waited);
        }
        first = false;
        if (next.message.equals(HELD)) {
            held.waited(next.span.earliestNs());
            return;
        } else if (next.message instanceof HttpRequest head && servedQuickly(head)) {
            return;
        }
        lastSubmit = null; // Vert.x may keep its head.
        passed = next.span;
        answering |= next.message instanceof HttpRequest;
        inBody = !(next.message instanceof LastHttpContent);
        Objects.requireNonNull(messages.context).fireChannelRead(next.message);
    }

    /** Only a request whose whole body has been decoded with its head can go that way. */
    private boolean servedQuickly(HttpRequest head) {
        Decoded rest = decoded.peekFirst();
        Runnable quick = rest != null
                        && !gone
                        && rest.message instanceof LastHttpContent body
                        && head.decoderResult().isSuccess()
                        && body.decoderResult().isSuccess()
                ? listener.quickly(head, lastSubmit != null && lastSubmit.repeated(), body.content())
                : null;
        if (quick == null) {
            return false;
        }
        Decoded last = decoded.removeFirst();
        ReferenceCountUtil.release(last.message);
        passed = last.span;
        answering = true;
        quick.run();
        return true;
    }

    private void refuseHeaders(ReadClock.Span span) {
        input.clear();
        if (!inBody) {
            HttpRequest invalid = new DefaultFullHttpRequest(HttpVersion.HTTP_1_0, HttpMethod.GET, "/");
            invalid.setDecoderResult(DecoderResult.failure(new TooLongHttpHeaderException()));
            decoded.addLast(new Decoded(invalid, span));
        }
    }

    /** A WebSocket has no requests, and Vert.x sees to its bytes. */
    private void upgraded() {
        ChannelHandlerContext decoder = bytes.context;
        if (decoder == null || gone || halfClosed || !decoded.isEmpty()) {
            PendingConnections.drop(channel);
            return;
        }
        bytes.context = null;
        outliveClient(false);
        for (UnreadInput.Slice slice = input.next(); slice != null; slice = input.next()) {
            decoder.fireChannelRead(slice.bytes());
        }
        decoder.fireChannelReadComplete();
        handlers.stream()
                .filter(handler -> channel.pipeline().context(handler) != null)
                .forEach(channel.pipeline()::remove);
    }

    private void closed() {
        bytes.context = null;
        input.clear();
        decoded.forEach(each -> ReferenceCountUtil.release(each.message));
        decoded.clear();
        if (!gone) {
            gone = true;
            listener.gone();
        }
    }

    /** Beneath TLS, which would close the channel on a reset, as Vert.x would. The end of the input follows. */
    private final class Resets extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof IOException) {
                reset = true;
            } else {
                context.fireExceptionCaught(cause);
            }
        }
    }

    /** Between TLS and the decoder. */
    private final class Bytes extends ChannelDuplexHandler {
        /** Null once the connection has closed, or is a WebSocket. */
        @Nullable
        ChannelHandlerContext context;

        @Override
        public void handlerAdded(ChannelHandlerContext added) {
            context = added;
        }

        /** The newest bytes wait for the end of the read, which shows whether they are the last that came. */
        @Override
        public void channelRead(ChannelHandlerContext unused, Object read) {
            if (!input.isEmpty()) {
                feed();
            }
            input.add((ByteBuf) read);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext unused) {
            input.burstEnded(farewell);
            if (input.isCut() && !halfClosed) {
                leave();
            }
            feed();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext own, Object event) {
            if (event instanceof ChannelInputShutdownEvent || event instanceof ChannelInputShutdownReadComplete) {
                inputEnded();
            } else if (event instanceof PendingConnections.LastCall) {
                hurry(); // The gate now finds it a place or refuses it. A bare close would leave its order in doubt.
            } else {
                farewell |= event instanceof SslCloseCompletionEvent;
                own.fireUserEventTriggered(event);
            }
        }

        /** A decoder that has been given part of a message asks for more, even while reading is paused. */
        @Override
        public void read(ChannelHandlerContext own) {
            if (!input.paused() && !halfClosed) {
                own.read();
            }
        }
    }

    /** Between the codec and Vert.x. */
    private final class Messages extends ChannelDuplexHandler {
        @Nullable
        ChannelHandlerContext context;

        @Override
        public void handlerAdded(ChannelHandlerContext added) {
            context = added;
        }

        @Override
        public void channelRead(ChannelHandlerContext own, Object message) {
            if (!channel.isOpen()) {
                ReferenceCountUtil.release(message);
            } else if (bytes.context == null) {
                own.fireChannelRead(message);
            } else {
                decoded.addLast(new Decoded(message, Objects.requireNonNull(decoding)));
            }
        }

        @Override
        public void write(ChannelHandlerContext own, Object message, ChannelPromise promise) {
            HttpResponseStatus status = message instanceof HttpResponse head ? head.status() : null;
            boolean upgrade = HttpResponseStatus.SWITCHING_PROTOCOLS.equals(status);
            boolean last = message instanceof Encoded
                    || (message instanceof LastHttpContent && !HttpResponseStatus.CONTINUE.equals(status));
            ChannelPromise written = last ? promise.unvoid() : promise;
            midAnswer = !last && !HttpResponseStatus.CONTINUE.equals(status);
            if (upgrade) {
                // Later, so that Netty and Vert.x have put in their own handlers.
                written.addListener(done -> own.executor().execute(RequestFeed.this::upgraded));
            } else if (last) {
                answering = false;
                held.answered();
                leavingBytes = ((ByteBufHolder) message).content().readableBytes();
                written.addListener(done -> left(done.isSuccess()));
            }
            if (gone) {
                ReferenceCountUtil.release(message);
                written.tryFailure(new ClosedChannelException());
            } else if (message instanceof Encoded answer) {
                Objects.requireNonNull(bytes.context).write(answer.content(), written);
            } else {
                own.write(message, written);
            }
        }

        @Override
        public void flush(ChannelHandlerContext own) {
            own.flush();
            if (leavingBytes >= 0 && !stuck && !gone) {
                stuck = listener.stuck(leavingBytes);
                if (!stuck) {
                    end();
                }
            }
        }

        private void left(boolean whole) {
            leavingBytes = -1;
            answeredNs = loop.nowNs();
            if (stuck) {
                stuck = false;
                listener.unstuck();
            }
            if (whole) {
                feedSoon();
            } else {
                leave();
            }
        }
    }
}
