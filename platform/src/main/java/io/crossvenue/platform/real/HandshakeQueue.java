package io.crossvenue.platform.real;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Puts TLS on each connection that a port accepts. A loop answers one hello in each of its turns, so its other sockets
 * wait for one handshake at most. The newest goes first: in a storm a probe or an operator still gets in at once, and
 * those who are passed over are the likeliest to give up. One who has hung up costs no arithmetic.
 *
 * <p>It goes in the pipeline of the listening channel. {@link PendingConnections} bounds how many wait.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored")
public final class HandshakeQueue extends ChannelInboundHandlerAdapter {
    /** Far more than any hello. */
    private static final int HELD_BYTES_MAX = 64 << 10;

    private final SslContext tls;
    private final Map<EventExecutor, Turns> turns = new ConcurrentHashMap<>();

    HandshakeQueue(SslContext tls) {
        this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext port, Object accepted) {
        Channel channel = (Channel) accepted;
        channel.pipeline().addLast(new Hello(), tls.newHandler(channel.alloc()));
        port.fireChannelRead(accepted);
    }

    /** One loop's waiting hellos, oldest first. */
    private static final class Turns {
        private final EventExecutor loop;
        private final Deque<ChannelHandlerContext> waiting = new ArrayDeque<>();
        private boolean due;

        Turns(EventExecutor loop) {
            this.loop = loop;
        }

        void add(ChannelHandlerContext hello) {
            waiting.addLast(hello);
            carryOn();
        }

        private void carryOn() {
            while (!waiting.isEmpty() && !waiting.getFirst().channel().isActive()) {
                waiting.removeFirst();
            }
            if (!due && !waiting.isEmpty()) {
                due = true;
                // Unlike a queued task, a timer lets the loop read its sockets first.
                loop.schedule(this::answerNewest, 0, TimeUnit.NANOSECONDS);
            }
        }

        private void answerNewest() {
            due = false;
            ChannelHandlerContext hello = waiting.removeLast();
            while (!hello.channel().isActive() && !waiting.isEmpty()) {
                hello = waiting.removeLast();
            }
            carryOn();
            if (hello.channel().isActive()) {
                hello.pipeline().remove(hello.handler());
            }
        }
    }

    /** Keeps what a client has sent from TLS. Removing this handler passes it on. */
    private final class Hello extends ByteToMessageDecoder {
        private boolean queued;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf held, List<Object> unused) {
            if (!context.channel().isActive() || held.readableBytes() > HELD_BYTES_MAX) {
                held.skipBytes(held.readableBytes());
                context.close();
            } else if (!queued) {
                queued = true;
                turns.computeIfAbsent(context.executor(), Turns::new).add(context);
            }
        }
    }
}
