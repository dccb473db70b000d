package io.crossvenue.router.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Throttle throttle = new Throttle(0);

    @Test
    void nothingIsHeldBackFromALeaderThatHasShedNothing() {
        assertThat(throttle.admits(10_000, 0)).isTrue();
    }

    @Test
    void theWindowNarrowsAsTheLeaderShedsAndWidensAsItTakes() {
        throttle.shed(100, 0);
        throttle.shed(100, 0);
        assertThat(throttle.admits(98, 0)).isTrue();
        assertThat(throttle.admits(99, 0)).isFalse();

        IntStream.range(0, 15).forEach(each -> throttle.taken());

        assertThat(throttle.admits(100, 0)).isTrue();
        assertThat(throttle.admits(101, 0)).isFalse();
    }

    @Test
    void aDesksUsualOrdersAlwaysGetThrough() {
        IntStream.range(0, 100).forEach(each -> throttle.shed(0, 0));

        assertThat(throttle.admits(Throttle.WINDOW_MIN - 1, 0)).isTrue();
    }

    @Test
    void theLimitLastsAsLongAsTheFlood() {
        throttle.shed(1, 0);

        assertThat(throttle.admits(50, Throttle.CALM_NS - 1)).isFalse();
        assertThat(throttle.admits(50, 2 * Throttle.CALM_NS - 2)).isFalse();
        assertThat(throttle.admits(50, 3 * Throttle.CALM_NS)).isTrue();
    }
}
