package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Each channel here has a loop and a clock of its own, which stand still until the test moves them. */
class PendingConnectionsTest {
    private int places = 1;
    private final PendingConnections pending = new PendingConnections(() -> places);
    private final EmbeddedChannel port = new EmbeddedChannel(pending);

    @Test
    void aConnectionIsNotClosedAsSilentWhileItsLoopIsBehind() {
        EmbeddedChannel first = accept();
        accept();

        turns(first, 1, 10_000);
        turns(port, 100, 100);
        assertThat(first.isOpen()).isTrue();

        turns(first, 1, 10_000);
        turns(port, 1, 100);
        assertThat(first.isOpen()).isFalse();
    }

    @Test
    void aHealthCheckThatKeepsAskingOutlastsANewerConnectionThatIsSilent() {
        places = 2;
        EmbeddedChannel probes = accept();
        turns(probes, 20, 100);
        EmbeddedChannel silent = accept();
        probes.writeInbound("GET /v1/ready");
        accept();

        turns(port, 1, 100);
        turns(silent, 2, 100);
        turns(port, 1, 100);

        assertThat(probes.isOpen()).isTrue();
        assertThat(silent.isOpen()).isFalse();
    }

    @Test
    void aLoopThatIsBehindIsAskedOnlyOnceToCloseAConnection() {
        places = 0;
        MockTicker clock = Ticker.newMockTicker();
        ManualIoEventLoop behind =
                new ManualIoEventLoop(null, Thread.currentThread(), LocalIoHandler.newFactory(), clock);
        LocalChannel silent = new LocalChannel();
        behind.register(silent).syncUninterruptibly();
        port.pipeline().fireChannelRead(silent);
        for (int turn = 0; turn < 2; turn++) {
            clock.advanceMillis(100);
            behind.runNow();
        }

        // Only a close from another thread waits in the loop's queue.
        CompletableFuture.runAsync(() -> turns(port, 100, 100), looks -> new Thread(looks).start())
                .join();

        assertThat(silent.isOpen()).isTrue();
        assertThat(behind.runNow()).as("one close, and the task that it adds").isEqualTo(2);
        assertThat(silent.isOpen()).isFalse();
    }

    @Test
    void aConnectionThatFindsAPlaceAtItsLastCallIsNotClosed() {
        EmbeddedChannel first = accept();
        first.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object lastCall) {
                pending.leave(first);
            }
        });
        accept();

        turns(first, 2, 100);
        turns(port, 1, 100);

        assertThat(first.isOpen()).isTrue();
        assertThat(pending.size()).isOne();
    }

    private EmbeddedChannel accept() {
        EmbeddedChannel connection = new EmbeddedChannel();
        connection.freezeTime();
        port.pipeline().fireChannelRead(connection);
        return connection;
    }

    private static void turns(EmbeddedChannel channel, int count, long eachMillis) {
        for (int turn = 0; turn < count; turn++) {
            channel.advanceTimeBy(eachMillis, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }
}
