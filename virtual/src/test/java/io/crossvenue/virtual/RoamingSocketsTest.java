package io.crossvenue.virtual;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.sockets.SocketEvent;
import io.crossvenue.platform.sockets.SocketThreads;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A shard's connection to a venue, whose socket moves to a second thread while the shard's is full. */
class RoamingSocketsTest {
    private static final Address ADDRESS = new Address("venue", 1);

    private final World world = new World(1);
    private final VirtualHost router = world.machine("router").start();
    private final VirtualHost venueHost = world.machine("venue").start();
    private final SocketThreads threads = new SocketThreads(router, SocketThreads.Rule.DEFAULT);
    private final Loop shardLoop = threads.newLoop("shard");
    private final Loop venueLoop = venueHost.newLoop("venue");
    private final RecordingEnd shard = new RecordingEnd();
    private final RecordingEnd venue = new RecordingEnd();

    RoamingSocketsTest() {
        venueHost.network(null).listen(venueLoop, ADDRESS, () -> venue);
        threads.network(null).connect(shardLoop, ADDRESS, shard);
        runFor(1_000);
    }

    @Test
    void socketsLeaveOnlyAFullLoopAndReturnOnceItIsCalm() {
        assertThat(world.countOf(SocketEvent.MOVED_TO_SECOND_THREAD)).isZero();
        fillTheShard();
        exchange("away ");
        assertThat(world.countOf(SocketEvent.MOVED_BACK)).isZero();

        runFor(2_000);
        exchange("home");

        assertThat(world.countOf(SocketEvent.MOVED_BACK)).isOne();
        assertThat(shard.heard()).isEqualTo("away home").isEqualTo(venue.heard());
    }

    @Test
    void aShardThatDoesNotReadHoldsBackItsSenderAndLaterHearsEverythingBeforeTheClose() {
        fillTheShard();
        shardLoop.execute(() -> shard.connection.pauseReading(true));
        for (int piece = 0; piece < 200; piece++) {
            venueLoop.execute(() -> venue.say("x".repeat(10_000)));
            runFor(1);
        }
        assertThat(shard.heard()).isEmpty();
        assertThat(venue.connection.backlogBytes())
                .as("what neither the sockets nor the second thread took")
                .isGreaterThan(850_000);

        shardLoop.execute(() -> shard.connection.pauseReading(false));
        runFor(10);
        venueLoop.execute(() -> {
            venue.say(".");
            venue.connection.close();
        });
        runFor(10);

        assertThat(shard.heard()).hasSize(2_000_001);
        assertThat(shard.closed).isEqualTo("closed by the other end");
    }

    @Test
    void whatIsSentJustBeforeACloseStillLeaves() {
        fillTheShard();

        shardLoop.execute(() -> {
            shard.say("logout");
            shard.connection.close();
        });
        runFor(10);

        assertThat(venue.heard()).isEqualTo("logout");
        assertThat(shard.closed).isEqualTo("closed by this end");
    }

    @Test
    void aConnectionThatMustDeliverNothingLateIsWrittenByItsOwnLoopHoweverFull() {
        shardLoop.execute(shard.connection::resetOnClose);
        fillTheShard();

        shardLoop.execute(() -> {
            shard.say("child");
            shard.connection.flush();
            router.pauseFor(Duration.ofMillis(300));
        });
        runFor(10);

        assertThat(venue.heard()).isEqualTo("child");
    }

    private void fillTheShard() {
        shardLoop.execute(() -> world.compute(Duration.ofSeconds(1)));
        runFor(1_010);
        assertThat(world.countOf(SocketEvent.MOVED_TO_SECOND_THREAD)).isOne();
    }

    private void exchange(String text) {
        shardLoop.execute(() -> shard.say(text));
        venueLoop.execute(() -> venue.say(text));
        runFor(10);
    }

    private void runFor(int millis) {
        world.runFor(Duration.ofMillis(millis));
    }
}
