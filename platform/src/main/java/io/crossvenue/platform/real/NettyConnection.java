package io.crossvenue.platform.real;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An open channel. All that one turn of the loop sends is gathered into one write. */
@SuppressWarnings("FutureReturnValueIgnored")
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
    private static final int FIRST_BUFFER_BYTES = 2048;

    private final Channel channel;
    /** Read from the socket before a pause or a move took effect. At most what the socket's buffer holds. */
    private final Deque<ByteBuf> held = new ArrayDeque<>();

    private final AtomicLong unwrittenBytes = new AtomicLong();
    private volatile NettyLoop loop;
    private Handler handler;
    private @Nullable ByteBuf gathered;
    private @Nullable String closeReason;
    private boolean readingPaused;
    private boolean reading;
    private boolean moving;
    private boolean closedHere;
    private boolean inactive;
    private boolean closeReported;

    NettyConnection(Channel channel, NettyLoop loop, Handler handler) {
        this.channel = channel;
        this.loop = loop;
        this.handler = handler;
        // A write that meets a reset must not close the socket on what it has received. Reading finds the end.
        channel.config().setAutoClose(false);
    }

    @Override
    public void send(ByteBuffer bytes) {
        if (closedHere || inactive) {
            bytes.position(bytes.limit());
            return;
        }
        if (gathered == null) {
            gathered = channel.alloc().ioBuffer(Math.max(FIRST_BUFFER_BYTES, bytes.remaining()));
            later(this::flush);
        }
        gathered.writeBytes(bytes);
    }

    @Override
    public void flush() {
        ByteBuf bytes = gathered;
        if (bytes != null) {
            gathered = null;
            int size = bytes.readableBytes();
            unwrittenBytes.addAndGet(size);
            channel.writeAndFlush(bytes).addListener(written -> unwrittenBytes.addAndGet(-size));
        }
    }

    @Override
    public long backlogBytes() {
        return unwrittenBytes.get() + (gathered == null ? 0 : gathered.readableBytes());
    }

    /** Netty reads only when its loop next asks the kernel, so this reads the socket itself. The loop still finds its end. */
    @Override
    public void poll() {
        // TLS cannot be given more bytes while it is handing some over.
        if (reading || readingPaused || moving || !(channel instanceof UnixChannel socket) || !socket.isActive()) {
            return;
        }
        ByteBuf bytes = channel.alloc().directBuffer(FIRST_BUFFER_BYTES);
        try {
            ByteBuffer room = bytes.internalNioBuffer(0, FIRST_BUFFER_BYTES);
            int read = socket.fd().read(room, room.position(), room.limit());
            if (read > 0) {
                channel.pipeline()
                        .fireChannelRead(bytes.writerIndex(read).retain())
                        .fireChannelReadComplete();
            }
        } catch (IOException e) {
            channel.pipeline().fireExceptionCaught(e);
        } finally {
            bytes.release();
        }
    }

    @Override
    public void pauseReading(boolean readingPaused) {
        this.readingPaused = readingPaused;
        channel.config().setAutoRead(!readingPaused);
        if (!readingPaused) {
            later(this::deliver);
        }
    }

    @Override
    public void moveTo(Loop target, Handler next) {
        flush();
        moving = true;
        channel.config().setAutoRead(false);
        NettyLoop origin = loop;
        // The extra hop lets the events that leaving its loop queues for a channel run there first.
        channel.deregister().addListener(left -> origin.execute(() -> join((NettyLoop) target, next)));
    }

    /** Registering is a task of the destination's too, and runs first. */
    private void join(NettyLoop destination, Handler next) {
        loop = destination;
        destination.eventLoop().register(channel);
        destination.execute(() -> arrive(next));
    }

    private void arrive(Handler next) {
        handler = next;
        moving = false;
        inactive |= !channel.isActive();
        pauseReading(false);
        flush();
        channel.flush();
        next.opened(this);
    }

    @Override
    public void close() {
        if (!closedHere) {
            flush();
            closedHere = true;
            closeReason = "closed by this end";
            channel.close();
            later(this::deliver);
        }
    }

    @Override
    public void resetOnClose() {
        try {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        } catch (ChannelException closed) {
            channel.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        held.add((ByteBuf) message);
        reading = true;
        loop.run(this::deliver);
        reading = false;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (closeReason == null) {
            closeReason = ChannelHandshake.describe(cause);
        }
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        inactive = true;
        loop.run(this::deliver);
    }

    private void deliver() {
        while (!held.isEmpty() && (closedHere || !(readingPaused || moving))) {
            ByteBuf bytes = held.remove();
            if (!closedHere) {
                handler.received(bytes.nioBuffer());
            }
            bytes.release();
        }
        if ((inactive || closedHere) && held.isEmpty() && !moving && !closeReported) {
            closeReported = true;
            handler.closed(Objects.requireNonNullElse(closeReason, "closed by the other end"));
        }
    }

    /** Drops the task if the connection has left this loop by then. */
    private void later(Runnable task) {
        NettyLoop owner = loop;
        owner.execute(() -> {
            if (loop.equals(owner)) {
                task.run();
            }
        });
    }

    @Override
    public OptionalLong quietForNs() {
        return KernelTimes.quietForNs(channel);
    }

    @Override
    public String remoteAddress() {
        return channel.remoteAddress() instanceof InetSocketAddress remote ? NetUtil.toSocketAddressString(remote) : "";
    }
}
