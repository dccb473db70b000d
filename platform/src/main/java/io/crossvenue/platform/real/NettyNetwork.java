package io.crossvenue.platform.real;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** TCP sockets, each served by the loop that asked for it. */
@SuppressWarnings("FutureReturnValueIgnored")
record NettyNetwork(@Nullable TlsContexts tls, Executor resolver) implements Network {
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    /** Netty would accept one. On a loop whose turns are long, a crowd would then overflow the backlog and time out. */
    private static final int ACCEPTS_PER_TURN = 1_000;

    /**
     * One full read of this size is followed by the largest. From Netty's own 64 bytes that takes nine turns, in which a new
     * leader would hardly hear the other routers' calls.
     */
    private static final int READ_BYTES_MIN = 4 << 10;

    private static final int READ_BYTES_MAX = 64 << 10;

    @Override
    public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
        return listen(List.of(loop), address, handlers);
    }

    @Override
    public Listener listen(List<Loop> loops, Address address, Supplier<Connection.Handler> handlers) {
        NettyLoop owner = (NettyLoop) loops.get(0);
        Map<EventLoop, NettyLoop> serving = new LinkedHashMap<>();
        loops.stream().map(NettyLoop.class::cast).forEach(loop -> serving.put(loop.eventLoop(), loop));
        HandshakeQueue handshakes = tls == null ? null : tls.newPort();
        int places = OpenFiles.pendingMax(OpenFiles.max());
        PendingConnections pendingConnections = new PendingConnections(() -> places);
        ChannelFuture bound = new ServerBootstrap()
                .group(owner.eventLoop(), inRotation(serving.keySet()))
                .channel(owner.usesEpoll() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPTS_PER_TURN))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel port) {
                        port.pipeline().addLast(pendingConnections);
                        if (handshakes != null) {
                            port.pipeline().addLast(handshakes);
                        }
                    }
                })
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, oneReadEachTurn())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        NettyLoop loop = Objects.requireNonNull(serving.get(channel.eventLoop()));
                        channel.pipeline()
                                .addLast(
                                        new PendingExit(pendingConnections),
                                        new ChannelHandshake(loop, handlers, why -> {}));
                    }
                })
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            String why = "cannot listen on " + address + ": " + ChannelHandshake.describe(bound.cause());
            throw new UncheckedIOException(why, new IOException(bound.cause()));
        }
        int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
        return new Port(new Address(address.host(), port), bound.channel());
    }

    @Override
    public void connect(Loop loop, Address address, Connection.Handler handler) {
        try {
            // Looking a name up can block for seconds, which no loop can afford.
            resolver.execute(() -> {
                InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
                loop.execute(() -> dial((NettyLoop) loop, address, resolved, handler));
            });
        } catch (RejectedExecutionException e) {
            loop.execute(() -> handler.closed("the host is closed"));
        }
    }

    private void dial(NettyLoop loop, Address address, InetSocketAddress resolved, Connection.Handler handler) {
        if (resolved.isUnresolved()) {
            handler.closed("unknown host " + address.host());
            return;
        }
        ChannelHandshake opening = new ChannelHandshake(loop, () -> handler, handler::closed);
        loop.newClient()
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, oneReadEachTurn())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newClient(address));
                        }
                        channel.pipeline().addLast(opening);
                    }
                })
                .connect(resolved)
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        opening.fail(ChannelHandshake.describe(result.cause()));
                    }
                });
    }

    private static EventLoopGroup inRotation(Collection<EventLoop> loops) {
        Iterator<EventLoop> each = loops.iterator();
        return new MultithreadEventLoopGroup(loops.size(), ImmediateExecutor.INSTANCE) {
            @Override
            protected EventLoop newChild(Executor unused, Object... arguments) {
                return each.next();
            }
        };
    }

    /** Netty would take 16 reads from one busy socket before it turned to the next. */
    private static RecvByteBufAllocator oneReadEachTurn() {
        return new AdaptiveRecvByteBufAllocator(READ_BYTES_MIN, READ_BYTES_MIN, READ_BYTES_MAX).maxMessagesPerRead(1);
    }

    /** A connection stops being pending once its handler answers it or passes it on, and is then the handler's to bound. */
    private static final class PendingExit extends ChannelOutboundHandlerAdapter {
        private final PendingConnections pendingConnections;

        PendingExit(PendingConnections pendingConnections) {
            this.pendingConnections = pendingConnections;
        }

        @Override
        public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
            context.write(bytes, promise);
            leave(context);
        }

        @Override
        public void deregister(ChannelHandlerContext context, ChannelPromise promise) {
            leave(context);
            context.deregister(promise);
        }

        private void leave(ChannelHandlerContext context) {
            pendingConnections.leave(context.channel());
            context.pipeline().remove(this);
        }
    }

    private record Port(Address address, Channel channel) implements Listener {
        @Override
        public void close() {
            ChannelFuture closed = channel.close();
            if (!channel.eventLoop().inEventLoop() && !channel.eventLoop().isShuttingDown()) {
                closed.awaitUninterruptibly();
            }
        }
    }
}
