package io.crossvenue.api.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInboundInvoker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Keeps what a connection reads while it changes threads. Its reading must be off, so that this is at most one socket's buffer. */
final class HeldEvents extends ChannelInboundHandlerAdapter {
    private final Deque<Consumer<ChannelInboundInvoker>> held = new ArrayDeque<>();

    void passTo(ChannelInboundInvoker next) {
        while (!held.isEmpty()) {
            held.removeFirst().accept(next);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        held.add(next -> next.fireChannelRead(bytes));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        held.add(ChannelInboundInvoker::fireChannelReadComplete);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        held.add(next -> next.fireUserEventTriggered(event));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        held.add(next -> next.fireExceptionCaught(cause));
    }

    /** The later handlers release the bytes. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        passTo(context);
        context.fireChannelInactive();
    }
}
