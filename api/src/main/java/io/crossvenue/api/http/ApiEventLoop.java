package io.crossvenue.api.http;

import io.crossvenue.platform.real.HandshakeQueue;
import io.crossvenue.platform.real.PendingConnections;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.socket.DatagramChannel;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.spi.transport.Transport;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

import io.netty.channel.IoEventLoopGroup;
/**
 * An API thread's event loop, which finishes the work that it has before it reads more. Answers, stream messages and timers
 * are all tasks. Netty reads every ready socket in each turn and then gives tasks a fixed time, so with thousands of busy
 * connections they would queue without bound. Here no task waits for more than one turn.
 */
final class ApiEventLoop extends SingleThreadIoEventLoop {
    /** For the tasks that tasks add. Netty's default would let them keep the loop from its sockets for a whole second. */
    private static final long FOLLOW_UPS_MILLIS = 1;

    ApiEventLoop(IoEventLoopGroup group, Executor thread, IoHandlerFactory io) {
        super(group, thread, io, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), FOLLOW_UPS_MILLIS);
    }

    /** The follow-ups of a long queue get as much time again as the queue took. */
    @Override
    protected boolean runAllTasks(long followUpsNs) {
        long beganNs = System.nanoTime();
        int queued = pendingTasks();
        for (int left = queued; left > 0; left--) {
            Runnable task = pollTask();
            if (task != null) {
                safeExecute(task);
            }
        }
        return super.runAllTasks(followUpsNs + System.nanoTime() - beganNs) || queued > 0;
    }
}
