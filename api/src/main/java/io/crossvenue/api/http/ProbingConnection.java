package io.crossvenue.api.http;

import io.crossvenue.api.ReadClock;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.PendingConnections;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.DuplexChannel;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection that has moved to the {@link ProbeThread}. It stays there while it sends only probes, one at a time. Anything
 * else sends it back to the port for good, where an API thread takes it as a new connection and gets all that was read.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ProbingConnection extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final ProbeThread thread;
    private final Duration patience;
    private final Consumer<Channel> port;
    private final HeldEvents aboveTls = new HeldEvents();
    private final HeldEvents belowTls = new HeldEvents();
    private ReadClock.Line line;
    private Loop.Timer deadline = () -> {};
    private boolean answering = true;

    /** When the first of the held events can have come. It is null until there is one. */
    private ReadClock.@Nullable Span heldSince;

    /**
     * @param line the connection's line on its API thread
     * @param patience how long the client may take to read an answer and send its next request
     * @param port accepts a connection again
     */
    ProbingConnection(
            Channel channel, ReadClock.Line line, ProbeThread thread, Duration patience, Consumer<Channel> port) {
        this.channel = channel;
        this.line = line;
        this.thread = thread;
        this.patience = patience;
        this.port = port;
    }

    /** Null for a connection that has not been on the probes' thread. */
    static @Nullable ProbingConnection returning(Channel channel) {
        return channel.pipeline().get(ProbingConnection.class);
    }

    /** Call it on the API thread, which has just read a probe and leaves it unanswered. */
    void move() {
        ReadClock.Span lastRead = line.read();
        channel.pipeline().addLast(this);
        channel.deregister()
                .addListener(left -> thread.eventLoop.register(channel).addListener(arrived -> {
                    if (arrived.isSuccess()) {
                        line = thread.readClock.lineAfter(lastRead);
                        answer();
                    }
                }));
    }

    ReadClock.Span heldSince() {
        return Objects.requireNonNull(heldSince);
    }

    /** Call it on the new API thread, once that thread's handlers are in the pipeline. */
    void passOnHeld() {
        ChannelPipeline pipeline = channel.pipeline();
        ChannelHandlerContext own = pipeline.context(this);
        if (own != null && channel.isOpen()) {
            pipeline.remove(belowTls).remove(this);
            channel.config().setAutoRead(!((DuplexChannel) channel).isInputShutdown());
            aboveTls.passTo(own);
            belowTls.passTo(pipeline);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        ByteBuf bytes = (ByteBuf) read;
        if (idle() && ProbeSpotter.isProbe(bytes)) {
            bytes.release();
            line.read();
            answer();
        } else {
            aboveTls.channelRead(context, bytes);
            hold();
        }
    }

    /** The client has hung up, or the router is stopping. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (idle()) {
            PendingConnections.drop(channel);
        } else {
            aboveTls.userEventTriggered(context, event);
            hold();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        PendingConnections.drop(channel);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        deadline.cancel();
        aboveTls.channelInactive(context);
    }

    private boolean idle() {
        return !answering && heldSince == null;
    }

    private void answer() {
        answering = true;
        deadline.cancel();
        deadline = thread.loop.schedule(patience.toNanos(), () -> PendingConnections.drop(channel));
        thread.answer()
                .thenAccept(answer -> channel.writeAndFlush(answer.encode(channel.alloc(), false))
                        .addListener(written -> {
                            answering = false;
                            returnIfHolding();
                        }));
    }

    private void hold() {
        if (heldSince == null) {
            heldSince = line.read();
            channel.config().setAutoRead(false);
            channel.pipeline().addFirst(belowTls);
            returnIfHolding();
        }
    }

    private void returnIfHolding() {
        if (!answering && heldSince != null && channel.isOpen()) {
            deadline.cancel();
            channel.deregister().addListener(left -> port.accept(channel));
        }
    }
}
