package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.ByteBudget;
import io.crossvenue.api.ReadClock;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.PendingConnections;
import io.crossvenue.virtual.World;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One connection to a thread so busy that no submit's turn comes. */
class RequestFeedTest implements RequestFeed.Listener {
    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("api");
    private final EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder(), new HttpResponseEncoder());
    private final Intake intake =
            new Intake(new World(2).machine("stopped").start().newLoop("api"));

    @BeforeEach
    void sendASubmitThatMustWait() {
        IntStream.range(0, Intake.SLICE).forEach(other -> intake.enter(() -> {}));
        onLoop(() -> {
            ReadClock.Line line = new ApiThread(loop, new ScriptedFront(), new SplittableRandom(1))
                    .readClock()
                    .line();
            UnreadInput input = new UnreadInput(channel, loop, line, new ByteBudget(1 << 20, 1 << 20), () -> "alice");
            new RequestFeed(channel, loop, line, input, ConnectionWatch.Patience.STANDARD.halfClosed(), this).start();
            channel.writeInbound(
                    Unpooled.copiedBuffer("POST /v1/orders HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}", US_ASCII));
        });
        assertThat(channel.inboundMessages()).isEmpty();
    }

    @AfterEach
    void release() {
        channel.releaseInbound();
    }

    @Test
    void aWaitingSubmitWhoseTraderHasMovedOnGivesUpItsConnection() {
        onLoop(() -> channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE));

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void aWaitingSubmitGoesToTheGateBeforeAFullPortClosesItsConnection() {
        onLoop(() -> channel.pipeline().fireUserEventTriggered(new PendingConnections.LastCall()));

        assertThat(channel.inboundMessages()).first().isInstanceOf(HttpRequest.class);
    }

    private void onLoop(Runnable step) {
        loop.execute(() -> {
            step.run();
            channel.runPendingTasks();
        });
        world.runFor(Duration.ofSeconds(2));
    }

    @Override
    public Intake intake() {
        return intake;
    }

    @Override
    public boolean stuck(long bytes) {
        return true;
    }

    @Override
    public void unstuck() {}

    @Override
    public void gone() {}

    @Override
    public Runnable quickly(HttpRequest head, boolean repeated, ByteBuf body) {
        return null;
    }
}
