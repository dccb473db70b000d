package io.crossvenue.router.front;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Time;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
    private final Throttle throttle = new Throttle(0);

    @Test
    void nothingIsHeldBackFromALeaderThatHasShedNothing() {
        assertThat(throttle.admits("ann", 10_000, 0)).isTrue();
    }

    @Test
    void theWindowNarrowsAsTheLeaderShedsAndWidensAsItTakes() {
        throttle.shed(100, 0);
        throttle.shed(100, 0);
        assertThat(throttle.admits("ann", 98, 0)).isTrue();
        assertThat(throttle.admits("ann", 99, 0)).isFalse();

        IntStream.range(0, 15).forEach(each -> throttle.taken(0, 0));

        assertThat(throttle.admits("ann", 100, 0)).isTrue();
        assertThat(throttle.admits("ann", 101, 0)).isFalse();
    }

    @Test
    void slowAnswersNarrowTheWindowUntilTheyAreTheNorm() {
        long slowNs = 2 * Throttle.QUEUEING_NS;
        throttle.taken(Time.MILLIS, 0);
        throttle.shed(200, 0);
        IntStream.range(0, 500).forEach(each -> throttle.admits("ann", 200, 0));
        IntStream.range(0, 500).forEach(each -> throttle.taken(slowNs, 0));
        assertThat(throttle.admits("ann", 145, 0)).isTrue();
        assertThat(throttle.admits("ann", 155, 0)).isFalse();

        throttle.taken(slowNs, Throttle.PERIOD_NS);
        long laterNs = 2 * Throttle.PERIOD_NS;
        throttle.shed(50, laterNs);
        IntStream.range(0, 500).forEach(each -> throttle.taken(slowNs, laterNs));

        assertThat(throttle.admits("ann", 95, laterNs)).isTrue();
        assertThat(throttle.admits("ann", 105, laterNs)).isFalse();
    }

    @Test
    void aFarLeaderThatShedsNoMoreIsKeptBusy() {
        throttle.taken(Time.MILLIS, 0);
        throttle.shed(0, 0);
        IntStream.range(0, 500).forEach(each -> throttle.admits("ann", 200, 0));
        IntStream.range(0, 1_000).forEach(each -> throttle.taken(2 * Throttle.QUEUEING_NS, 0));

        assertThat(throttle.admits("ann", Throttle.WINDOW_MIN_FOR_DELAY - 1, 0)).isTrue();
        assertThat(throttle.admits("ann", Throttle.WINDOW_MIN_FOR_DELAY + 1, 0)).isFalse();
    }

    @Test
    void aSlowLeaderThatShedsNoMoreIsSoonGivenAllOfADesksOrders() {
        throttle.taken(Time.MILLIS, 0);
        throttle.shed(0, 0);
        int unanswered = 0;
        for (long millis = 0; millis < 3_000; millis += 100) {
            long nowNs = millis * Time.MILLIS;
            IntStream.range(0, unanswered).forEach(each -> throttle.taken(100 * Time.MILLIS, nowNs));
            unanswered = 0;
            for (int order = 0; order < 40; order++) {
                unanswered += throttle.admits("ann", unanswered, nowNs) ? 1 : 0;
            }
        }

        assertThat(unanswered).isEqualTo(40);
    }

    @Test
    void aDesksUsualOrdersAlwaysGetThrough() {
        IntStream.range(0, 100).forEach(each -> throttle.shed(0, 0));

        assertThat(throttle.admits("ann", Throttle.WINDOW_MIN - 1, 0)).isTrue();
    }

    @Test
    void theLimitLastsAsLongAsTheFlood() {
        throttle.shed(1, 0);

        assertThat(throttle.admits("ann", 50, Throttle.CALM_NS - 1)).isFalse();
        assertThat(throttle.admits("ann", 50, 2 * Throttle.CALM_NS - 2)).isFalse();
        assertThat(throttle.admits("ann", 50, 3 * Throttle.CALM_NS)).isTrue();
    }

    @Test
    void aQuietTraderGetsThroughAWindowThatAnotherHasFilled() {
        throttle.shed(0, 0);
        IntStream.range(0, 100).forEach(each -> throttle.admits("flooder", 0, 0));

        assertThat(throttle.admits("flooder", Throttle.WINDOW_MIN, 0)).isFalse();
        assertThat(throttle.admits("quiet", 10 * Throttle.WINDOW_MIN, 0)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 200, 600})
    void aQuietTraderGetsThroughBesideAnyNumberOfFlooders(int flooders) {
        Random random = new Random(1);
        throttle.shed(0, 0);
        int refused = 0;
        for (long millis = 0; millis < 10_000; millis += 20) {
            long nowNs = millis * Time.MILLIS;
            int unanswered = 0;
            for (int order = 0; order < 400; order++) {
                unanswered += throttle.admits("flooder" + random.nextInt(flooders), unanswered, nowNs) ? 1 : 0;
            }
            assertThat(unanswered).isBetween(Throttle.WINDOW_MIN / 2, 4 * Throttle.WINDOW_MIN);
            if (millis >= 500 && millis % 400 == 0 && !throttle.admits("quiet", unanswered, nowNs)) {
                refused++;
            }
        }

        assertThat(refused).isZero();
    }

    @Test
    void tradersWhoAllWantMoreShareMoreEvenlyThanTheySend() {
        Random random = new Random(1);
        Map<String, Integer> taken = new HashMap<>();
        throttle.shed(0, 0);
        for (long millis = 0; millis < 5_000; millis += 10) {
            int unanswered = 0;
            for (int order = 0; order < 200; order++) {
                String trader = random.nextInt(10) == 0 ? "ann" : "bob";
                if (throttle.admits(trader, unanswered, millis * Time.MILLIS)) {
                    unanswered++;
                    taken.merge(trader, 1, Integer::sum);
                }
            }
        }

        assertThat(taken.get("ann")).isGreaterThan(taken.get("bob") * 2 / 5);
    }
}
