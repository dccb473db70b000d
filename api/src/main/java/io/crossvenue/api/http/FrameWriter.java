package io.crossvenue.api.http;

import io.crossvenue.api.StreamBacklog;
import io.crossvenue.platform.real.PendingConnections;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes one WebSocket's text frames and pongs straight to its channel, all of a turn's in one buffer.
 * It drops the connection if the frames that the socket has no room for are over budget. A close frame would only queue
 * behind them, and they would keep their memory meanwhile.
 */
final class FrameWriter extends ChannelInboundHandlerAdapter {
    /** A buffer counts as unsent until its last byte has left, so a larger one would hide a slow reader's progress. */
    private static final int GATHERED_BYTES_MAX = 16 << 10;

    /** What Netty's objects for one waiting buffer take, however few bytes it has. */
    private static final int BUFFER_OVERHEAD_BYTES = 512;

    private static final int HEAD_BYTES_MAX = 10;
    private static final int FINAL = 0x80;
    private static final int TEXT = 1;
    private static final int PONG = 10;
    private static final int LENGTH_IN_TWO_BYTES = 126;
    private static final int LENGTH_IN_EIGHT_BYTES = 127;

    private final Channel channel;
    private final StreamBacklog backlog;
    private final Runnable drained;
    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf gathered;
    private long unsentBytes;

    /** @param drained runs when a channel that was full has room again */
    FrameWriter(Channel channel, StreamBacklog backlog, Runnable drained) {
        this.channel = channel;
        this.backlog = backlog;
        this.drained = drained;
    }

    /** Call it once the upgrade has been answered. The channel counts as full while more than this waits for the socket. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void start(int waitingBytesMax) {
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(waitingBytesMax / 2, waitingBytesMax));
        channel.pipeline()
                .addBefore(
                        channel.pipeline().context(WebSocketFrameEncoder.class).name(), null, this);
        channel.closeFuture().addListener(closed -> backlog.release());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext own) {
        own.fireChannelWritabilityChanged();
        if (channel.isWritable()) {
            drained.run();
        }
    }

    /** {@link #flush} must follow in the same task. */
    void write(Buffer text, boolean first, boolean last) {
        write((last ? FINAL : 0) | (first ? TEXT : 0), ((BufferInternal) text).getByteBuf());
    }

    /** {@link #flush} must follow in the same task. */
    void pong(ByteBuf payload) {
        write(FINAL | PONG, payload);
    }

    private void write(int kind, ByteBuf payload) {
        int length = payload.readableBytes();
        ByteBuf out = gathered == null ? channel.alloc().directBuffer(HEAD_BYTES_MAX + length) : gathered;
        gathered = out;
        out.writeByte(kind);
        if (length < LENGTH_IN_TWO_BYTES) {
            out.writeByte(length);
        } else if (length <= Character.MAX_VALUE) {
            out.writeByte(LENGTH_IN_TWO_BYTES).writeShort(length);
        } else {
            out.writeByte(LENGTH_IN_EIGHT_BYTES).writeLong(length);
        }
        if (out.writeBytes(payload).readableBytes() >= GATHERED_BYTES_MAX) {
            flush();
        }
    }

    void flush() {
        ByteBuf frames = gathered;
        if (frames == null) {
            return;
        }
        gathered = null;
        int bytes = frames.capacity() + BUFFER_OVERHEAD_BYTES;
        ChannelFuture sent = Objects.requireNonNull(context).writeAndFlush(frames);
        if (!sent.isDone()) {
            count(bytes);
            sent.addListener(done -> count(-bytes));
        }
    }

    private void count(int bytes) {
        unsentBytes += bytes;
        if (channel.isOpen() && !backlog.mayHold(unsentBytes)) {
            PendingConnections.drop(channel);
        }
    }
}
