package io.crossvenue.platform.real;

import io.crossvenue.platform.Connection;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches a channel until it is connected and, with TLS, trusted. Only then does it become a {@link Connection}. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ChannelHandshake extends ChannelInboundHandlerAdapter {
    /** The system call and the address that Netty puts around a reason such as "Connection refused". */
    private static final Pattern NETTY_DETAIL = Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: |: \\S*/\\S+:\\d+$");

    private static final Logger LOG = LoggerFactory.getLogger(ChannelHandshake.class);

    private final NettyLoop loop;
    private final Supplier<Connection.Handler> handlers;
    private final Consumer<String> failure;
    private boolean decided;

    ChannelHandshake(NettyLoop loop, Supplier<Connection.Handler> handlers, Consumer<String> failure) {
        this.loop = loop;
        this.handlers = handlers;
        this.failure = failure;
    }

    static String describe(Throwable cause) {
        // Netty's message for this is a hex dump of what arrived, which may be a logon with its key.
        if (cause instanceof NotSslRecordException || cause.getCause() instanceof NotSslRecordException) {
            return "the other end is not using TLS";
        }
        // BoringSSL's own message for a bad certificate does not say what is wrong with it.
        Throwable told = cause.getCause() instanceof CertificateException certificate ? certificate : cause;
        String message =
                Objects.requireNonNullElse(told.getMessage(), told.getClass().getSimpleName());
        return NETTY_DETAIL.matcher(message).replaceAll("");
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (context.pipeline().get(SslHandler.class) == null) {
            open(context);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (handshake.isSuccess()) {
                open(context);
            } else {
                String why = "TLS handshake failed: " + describe(handshake.cause());
                // Whoever dialled hears why, and knows how often that is worth saying.
                LOG.debug("{} with {}", why, context.channel().remoteAddress());
                fail(why);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(describe(cause));
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail("closed by the other end");
    }

    void fail(String why) {
        if (!decided) {
            decided = true;
            loop.execute(() -> failure.accept(why));
        }
    }

    private void open(ChannelHandlerContext context) {
        if (decided) {
            return;
        }
        decided = true;
        loop.run(() -> {
            Connection.Handler handler = handlers.get();
            NettyConnection connection = new NettyConnection(context.channel(), loop, handler);
            context.pipeline().replace(this, null, connection);
            handler.opened(connection);
        });
    }
}
