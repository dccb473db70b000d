package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PendingConnectionsTest {
    private final EmbeddedChannel port = new EmbeddedChannel(new PendingConnections(() -> 0));

    @Test
    void aLoopThatIsBehindIsToldOnlyOnceToCloseAConnection() {
        IoEventLoopGroup group = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
        SingleThreadEventLoop behind = (SingleThreadEventLoop) group.next();
        LocalChannel connection = new LocalChannel();
        behind.register(connection).syncUninterruptibly();
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        behind.execute(() -> {
            stalled.complete(true);
            resumed.join();
        });
        stalled.join();
        port.pipeline().fireChannelRead(connection);
        int before = behind.pendingTasks();

        while (behind.pendingTasks() == before) {
            lookAgain();
        }
        lookAgain();
        int closes = behind.pendingTasks() - before;
        resumed.complete(true);
        connection.closeFuture().syncUninterruptibly();
        group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();

        assertThat(closes).isEqualTo(1);
    }

    private void lookAgain() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        port.advanceTimeBy(1, TimeUnit.SECONDS);
        port.runScheduledPendingTasks();
    }
}
