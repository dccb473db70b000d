package io.crossvenue.api.http;

import io.crossvenue.platform.real.HandshakeQueue;
import io.crossvenue.platform.real.PendingConnections;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.DatagramChannel;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.spi.transport.Transport;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** Vert.x's own transport, with the handlers that every port of a router has. TLS is below Vert.x, which knows nothing of it. */
record AdmittingTransport(
        Transport own,
        PendingConnections pendingConnections,
        @Nullable HandshakeQueue tls,
        List<Channel> ports) implements Transport, io.vertx.core.transport.Transport {
    static AdmittingTransport of(PendingConnections pendingConnections, @Nullable HandshakeQueue tls) {
        io.vertx.core.transport.Transport preferred = io.vertx.core.transport.Transport.nativeTransport();
        return new AdmittingTransport(
                (preferred != null && preferred.available() ? preferred : NIO).implementation(),
                pendingConnections,
                tls,
                new CopyOnWriteArrayList<>());
    }

    /** Until now, connections have waited in the kernel's backlog. */
    void accept() {
        ports.forEach(port -> port.config().setAutoRead(true));
    }

    /** Gives Vert.x a connection that has no loop, as if it were new. It keeps its TLS, and its place among the pending ones. */
    void acceptAgain(Channel connection) {
        Channel port = connection.parent();
        port.eventLoop().execute(() -> {
            ChannelHandlerContext lastOfOurs = port.pipeline().context(tls == null ? pendingConnections : tls);
            if (port.isActive() && lastOfOurs != null) {
                lastOfOurs.fireChannelRead(connection);
            } else {
                PendingConnections.drop(connection);
            }
        });
    }

    /** Vert.x takes a port's loops away before it closes the port, and fails on a connection that comes in between. */
    void stopAccepting() {
        ports.stream().filter(Channel::isActive).forEach(port -> port.close().awaitUninterruptibly());
    }

    @Override
    public ChannelFactory<? extends ServerChannel> serverChannelFactory(boolean domainSocket) {
        return () -> {
            ServerChannel port = own.serverChannelFactory(domainSocket).newChannel();
            port.config().setAutoRead(false);
            ports.add(port);
            port.pipeline().addLast(pendingConnections);
            if (tls != null) {
                port.pipeline().addLast(tls);
            }
            return port;
        };
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        own.configure(config, domainSocket, bootstrap);
    }

    @Override
    public EventLoopGroup eventLoopGroup(int type, int loops, ThreadFactory threads, int ioRatio) {
        return new MultiThreadIoEventLoopGroup(loops, threads, ioHandlerFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... unused) {
                return new ApiEventLoop(this, executor, io);
            }
        };
    }

    @Override
    public IoHandlerFactory ioHandlerFactory() {
        return own.ioHandlerFactory();
    }

    @Override
    public ChannelFactory<? extends Channel> channelFactory(boolean domainSocket) {
        return own.channelFactory(domainSocket);
    }

    @Override
    @SuppressWarnings("deprecation") // The interface names the type.
    public DatagramChannel datagramChannel(io.netty.channel.socket.InternetProtocolFamily family) {
        return own.datagramChannel(family);
    }

    @Override
    public ChannelFactory<? extends DatagramChannel> datagramChannelFactory() {
        return own.datagramChannelFactory();
    }

    @Override
    public String name() {
        return "admitting";
    }

    @Override
    public boolean available() {
        return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
        return null;
    }

    @Override
    public Transport implementation() {
        return this;
    }
}
