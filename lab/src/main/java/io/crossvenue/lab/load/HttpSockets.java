package io.crossvenue.lab.load;

import io.crossvenue.platform.Loop;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections to one router's HTTP port, on one loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpSockets {
    static final int MESSAGE_BYTES_MAX = 16 << 20;
    private static final int CONNECT_TIMEOUT_MS = 2_000;

    private static final int LOOPBACK_ADDRESSES = 250;
    /** The JDK resumes no session that has no port. Traders share no TLS sessions, so each handshake must be whole. */
    private static final int NO_PORT = -1;

    /** A handshake takes milliseconds of arithmetic, for which one trader must not make the others wait. */
    private static final Executor HANDSHAKES = ForkJoinPool.commonPool();

    private final Loop loop;
    private final Bootstrap bootstrap;
    private final URI url;
    private final @Nullable SslContext tls;

    /** Looks the host up now, because that can block. */
    HttpSockets(Loop loop, Bootstrap bootstrap, URI url, @Nullable SslContext tls) {
        this.loop = loop;
        this.url = url;
        this.tls = tls;
        this.bootstrap = bootstrap
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .remoteAddress(new InetSocketAddress(url.getHost(), url.getPort()));
    }

    /**
     * On one Linux machine, makes each floor dial from a loopback address of its own. Thousands of traders with one address
     * would use up its ports, and the kernel would search them all for each new connection.
     */
    void dialAsFloor(int floor) {
        if (Epoll.isAvailable() && url.getHost().equals("127.0.0.1")) {
            bootstrap
                    .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
                    .localAddress("127.0.0." + (1 + floor % LOOPBACK_ADDRESSES), 0);
        }
    }

    Loop loop() {
        return loop;
    }

    URI url() {
        return url;
    }

    /** A request's head, to which more headers may be added before its empty line. */
    String head(String method, String path) {
        return method + " " + path + " HTTP/1.1\r\nhost: " + url.getAuthority() + "\r\n";
    }

    /** The handlers come above TLS. Later, either {@code ready} runs or {@code failed} hears why not. */
    Channel open(Runnable ready, Consumer<String> failed, ChannelHandler... handlers) {
        ChannelFuture connected = bootstrap
                .clone()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.newHandler(channel.alloc(), url.getHost(), NO_PORT, HANDSHAKES));
                        }
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect();
        connected.addListener(unused -> {
            SslHandler secure = connected.channel().pipeline().get(SslHandler.class);
            Future<?> usable = secure != null && connected.isSuccess() ? secure.handshakeFuture() : connected;
            usable.addListener(done -> loop.execute(done.isSuccess() ? ready : () -> failed.accept(why(done.cause()))));
        });
        return connected.channel();
    }

    static String why(Throwable failure) {
        return failure.getMessage() == null ? failure.getClass().getSimpleName() : failure.getMessage();
    }
}
