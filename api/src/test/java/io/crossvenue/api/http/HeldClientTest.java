package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeldClientTest {
    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("api");
    private final HeldClient held = new HeldClient(loop);

    @Test
    void aWaitCountsForWhatCrossedItsAnswerAndForNothingLater() {
        long pausedNs = loop.nowNs();
        held.waited(pausedNs);
        world.runFor(Duration.ofSeconds(2));
        held.answered();
        long answeredNs = loop.nowNs();
        world.runFor(Duration.ofSeconds(2));

        held.began(answeredNs + HeldClient.IN_FLIGHT_NS);
        assertThat(held.sinceNs()).hasValue(pausedNs);

        held.answered();
        held.began(loop.nowNs());
        assertThat(held.sinceNs()).isEmpty();
    }
}
