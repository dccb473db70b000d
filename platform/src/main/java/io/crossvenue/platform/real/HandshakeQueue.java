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
 * hardly wait for handshakes, and a few more after a long turn, so that an overload keeps nobody out.
 * The newest goes first: in a storm a probe or an operator still gets in at once, and
 * those who are passed over are the likeliest to give up. One who has hung up costs no arithmetic.
 *
 * <p>It goes in the pipeline of the listening channel. {@link PendingConnections} bounds how many wait.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored")
public final class HandshakeQueue extends ChannelInboundHandlerAdapter {
    /** Far more than any hello. */
    private static final int HELD_BYTES_MAX = 64 << 10;

    /** A turn has one more hello for each such time of the turn before it. A cold handshake takes about a fifth of this. */
    private static final long PACE_NS = 10_000_000;

    private static final int HELLOS_IN_A_TURN_MAX = 32;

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
                long sinceNs = loop.ticker().nanoTime();
                // Unlike a queued task, a timer lets the loop read its sockets first.
                loop.schedule(() -> answerNewest(loop.ticker().nanoTime() - sinceNs), 0, TimeUnit.NANOSECONDS);
            }
        }

        private void answerNewest(long turnNs) {
            long left = Math.min(HELLOS_IN_A_TURN_MAX, 1 + turnNs / PACE_NS);
            while (left > 0 && !waiting.isEmpty()) {
                ChannelHandlerContext hello = waiting.removeLast();
                if (hello.channel().isActive()) {
                    left--;
                    hello.pipeline().remove(hello.handler());
                }
            }
            due = false;
            carryOn();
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
