package io.crossvenue.platform.real;

import java.util.concurrent.atomic.AtomicBoolean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Bounds the connections on one port that have yet to show who they are, from the moment they are accepted. When it is
 * full the oldest are closed, so silent ones never keep a newcomer out. Each is first given a moment, during which the
 * port accepts nothing and newcomers wait in the kernel's backlog, where they take no files.
 *
 * <p>It goes in the pipeline of the listening channel. Any thread may call {@link #leave}.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored")
public final class PendingConnections extends ChannelInboundHandlerAdapter {
    private static final long GRACE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SILENT_GRACE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RECHECK_MILLIS = 2;

    /** One place in this many is cleared at a time. */
    private static final int CLEARED = 8;

    private final IntSupplier places;

    /** Oldest first. One that is being closed stays until its file is free. */
    private final Map<Channel, Visitor> waiting = new LinkedHashMap<>();

    public PendingConnections(IntSupplier places) {
        this.places = places;
    }

    /** The connection is now counted somewhere else, or has closed. */
    public synchronized void leave(Channel channel) {
        waiting.remove(channel);
    }

    public synchronized int size() {
        return waiting.size();
    }

    @Override
    public void channelRead(ChannelHandlerContext port, Object accepted) {
        Channel channel = (Channel) accepted;
        Visitor visitor = new Visitor();
        channel.pipeline().addFirst(visitor);
        synchronized (this) {
            waiting.put(channel, visitor);
        }
        channel.closeFuture().addListener(closed -> leave(channel));
        port.fireChannelRead(accepted);
        if (!channel.isOpen()) {
            leave(channel); // No loop would take it, so none will tell that it has closed.
        }
        if (port.channel().config().isAutoRead()) {
            makeRoom(port);
        }
    }

    private void makeRoom(ChannelHandlerContext port) {
        int excess = size() - places.getAsInt();
        port.channel().config().setAutoRead(excess <= 0);
        if (excess > 0 && port.channel().isOpen()) {
            oldest(excess + places.getAsInt() / CLEARED).forEach(PendingConnections::drop);
            port.executor().schedule(() -> makeRoom(port), RECHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Each is given only once. Its close is a task for its own loop, and a loop that is behind must not get one at every look. */
    private synchronized List<Channel> oldest(int count) {
        long nowNs = System.nanoTime();
        return waiting.entrySet().stream()
                .filter(each -> nowNs - each.getValue().acceptedNs >= each.getValue().graceNs)
                .limit(count)
                .filter(each -> !each.getValue().dropped.getAndSet(true))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Closes beneath TLS and HTTP, which would wait for a farewell to leave. To one who reads nothing, it never does. */
    public static void drop(Channel channel) {
        ChannelHandlerContext lowest = channel.pipeline().firstContext();
        if (lowest == null) {
            channel.close();
        } else {
            lowest.close();
        }
    }

    /** A connection that has sent something may be in the middle of a handshake, and so gets longer. */
    private static final class Visitor extends ChannelInboundHandlerAdapter {
        final long acceptedNs = System.nanoTime();
        final AtomicBoolean dropped = new AtomicBoolean();
        volatile long graceNs = SILENT_GRACE_NS;

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            graceNs = GRACE_NS;
            context.pipeline().remove(this);
            context.fireChannelRead(bytes);
        }
    }
}
