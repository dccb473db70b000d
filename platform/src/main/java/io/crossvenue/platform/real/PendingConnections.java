package io.crossvenue.platform.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;

/**
 * Bounds the connections on one port that have yet to show who they are, from the moment they are accepted. When it is
 * full those that have been silent longest are closed, so silent ones never keep a newcomer out. Each is first given a moment, during which the
 * port accepts nothing and newcomers wait in the kernel's backlog, where they take no files.
 *
 * <p>It goes in the pipeline of the listening channel. Any thread may call {@link #leave}.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored")
public final class PendingConnections extends ChannelInboundHandlerAdapter {
    private static final long STEP_MILLIS = 50;
    private static final int STEPS = 10;
    private static final int SILENT_STEPS = 2;
    private static final long RECHECK_MILLIS = 2;

    /** One place in this many is cleared at a time. */
    private static final int CLEARED = 8;

    private final IntSupplier places;

    /** The longest silent first. One that is being closed stays until its file is free. */
    private final Map<Channel, Visitor> waiting = new LinkedHashMap<>();

    /** The event that a connection's handlers get just before it is closed for room. It is spared if they make it {@link #leave}. */
    public record LastCall() {}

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
            oldest(excess + places.getAsInt() / CLEARED).forEach(this::evict);
            port.executor().schedule(() -> makeRoom(port), RECHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Each is given only once. Its close is a task for its own loop, and a loop that is behind must not get one at every look. */
    private synchronized List<Channel> oldest(int count) {
        return waiting.entrySet().stream()
                .takeWhile(each -> each.getValue().hadItsMoment)
                .limit(count)
                .filter(each -> !each.getValue().dropped.getAndSet(true))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void evict(Channel channel) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> evict(channel));
            return;
        }
        channel.pipeline().fireUserEventTriggered(new LastCall());
        if (has(channel)) {
            drop(channel);
        }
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

    private synchronized void heard(Channel channel) {
        Visitor visitor = waiting.remove(channel);
        if (visitor != null) {
            waiting.put(channel, visitor);
        }
    }

    private synchronized boolean has(Channel channel) {
        return waiting.containsKey(channel);
    }

    /**
     * Counts a connection's moment in timers of its own loop, which reads its sockets between any two. So a loop that is
     * behind does not make its connections look silent. One that has sent something may be in a handshake, and gets longer.
     */
    private final class Visitor extends ChannelInboundHandlerAdapter {
        final AtomicBoolean dropped = new AtomicBoolean();
        volatile boolean hadItsMoment;
        private int stepsAllowed = SILENT_STEPS;
        private int steps;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            stepLater(context.channel());
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            stepsAllowed = STEPS;
            if (has(context.channel())) {
                heard(context.channel());
            } else {
                context.pipeline().remove(this);
            }
            context.fireChannelRead(bytes);
        }

        private void stepLater(Channel channel) {
            Runnable step = () -> {
                hadItsMoment = ++steps >= stepsAllowed;
                if (!hadItsMoment && has(channel)) {
                    stepLater(channel);
                }
            };
            channel.eventLoop().schedule(step, STEP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
