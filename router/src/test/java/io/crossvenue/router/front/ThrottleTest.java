package io.crossvenue.router.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ThrottleTest {
    private final Throttle throttle = new Throttle(0, 1);

    @Test
    void nothingIsHeldBackFromALeaderThatHasShedNothing() {
        assertThat(throttle.admits("ann", 10_000, 0)).isTrue();
    }

    @Test
    void aBrokerIsRefusedNoSoonerThanTheAverageTraderHoweverMuchItSends() {
        throttle.shed(99, 0);
        for (int round = 0; round < 100; round++) {
            List.of("ann", "bob", "quiet/" + round / 50)
                    .subList(0, round % 50 == 0 ? 3 : 2)
                    .forEach(sender -> throttle.admits(sender, 0, 0));
            IntStream.range(0, 20).forEach(account -> throttle.admits("busy/" + account, 0, 0));
        }

        assertThat(throttle.admits("busy/new", 98, 0)).isTrue();
        assertThat(throttle.admits("busy/newer", 102, 0)).isFalse();
        assertThat(throttle.admits("ann", 102, 0)).isFalse();
        assertThat(throttle.admits("quiet/0", 1_000, 0)).isTrue();
    }

    @Test
    void theWindowNarrowsAsTheLeaderShedsAndWidensAsItTakes() {
        throttle.shed(100, 0);
        throttle.shed(100, 0);
        assertThat(throttle.admits("ann", 98, 0)).isTrue();
        assertThat(throttle.admits("ann", 99, 0)).isFalse();

        IntStream.range(0, 3).forEach(each -> throttle.taken(0, 0, 0));

        assertThat(throttle.admits("ann", 100, 0)).isTrue();
        assertThat(throttle.admits("ann", 101, 0)).isFalse();
    }

    @Test
    void slowAnswersNarrowTheWindowUntilTheyAreTheNorm() {
        long slowNs = 2 * Throttle.QUEUEING_NS;
        throttle.taken(Time.MILLIS, 0, 0);
        throttle.shed(200, 0);
        IntStream.range(0, 500).forEach(each -> throttle.admits("ann", 200, 0));
        IntStream.range(0, 250).forEach(each -> throttle.taken(slowNs, 0, 0));
        assertThat(throttle.admits("ann", 145, 0)).isTrue();
        assertThat(throttle.admits("ann", 155, 0)).isFalse();

        throttle.taken(slowNs, 0, Throttle.PERIOD_NS);
        long laterNs = 2 * Throttle.PERIOD_NS;
        throttle.shed(50, laterNs);
        IntStream.range(0, 500).forEach(each -> throttle.taken(slowNs, 0, laterNs));

        assertThat(throttle.admits("ann", 95, laterNs)).isTrue();
        assertThat(throttle.admits("ann", 105, laterNs)).isFalse();
    }

    @Test
    void aFarLeaderThatShedsNoMoreIsKeptBusy() {
        throttle.taken(Time.MILLIS, 0, 0);
        throttle.shed(0, 0);
        IntStream.range(0, 500).forEach(each -> throttle.admits("ann", 200, 0));
        IntStream.range(0, 1_000).forEach(each -> throttle.taken(250 * Time.MILLIS, 0, 0));

        assertThat(throttle.admits("ann", Throttle.LEAST_PER_SEC / 4 - 1, 0)).isTrue();
        assertThat(throttle.admits("ann", Throttle.LEAST_PER_SEC / 4 + 1, 0)).isFalse();
    }

    /** The path takes 1,000 orders a second, in 5 ms when it is empty. Its leader never sheds, since the queue is elsewhere. */
    @Test
    void aPathThatIsOfferedTwiceItsLimitStaysFullAndQuickAndIsOpenSoonAfterwards() {
        Deque<Long> sentMillis = new ArrayDeque<>();
        List<Long> tookMillis = new ArrayList<>();
        long lastRefusalMillis = 0;
        for (long millis = 0; millis < 40_000; millis++) {
            boolean flood = millis >= 1_000 && millis < 31_000;
            for (long orders = flood ? 2 : millis % 2; orders > 0; orders--) {
                if (throttle.admits("ann", sentMillis.size(), millis * Time.MILLIS)) {
                    sentMillis.add(millis);
                } else {
                    lastRefusalMillis = millis;
                }
            }
            if (!sentMillis.isEmpty() && millis - sentMillis.element() >= 5) {
                long took = millis - sentMillis.remove();
                throttle.taken(took * Time.MILLIS, sentMillis.size(), millis * Time.MILLIS);
                if (flood && millis >= 11_000) {
                    tookMillis.add(took);
                }
            }
        }

        assertThat(tookMillis).hasSizeGreaterThan(19_000);
        assertThat(Collections.max(tookMillis)).isLessThan(400);
        assertThat(lastRefusalMillis).isLessThan(32_000);
    }

    /** Ten desks send each of twelve fronts 550 orders a second. This path takes 125, and its leader never sheds. */
    @Test
    void aPathThatFallsBehindAtAModeratePaceIsCutShortBeforeItsOrdersTimeOut() {
        Deque<Long> sentMillis = new ArrayDeque<>();
        long longestMillis = 0;
        for (long millis = 0; millis < 40_000; millis++) {
            long nowNs = millis * Time.MILLIS;
            if (millis % 20 < 11 && throttle.admits("ann", sentMillis.size(), nowNs)) {
                sentMillis.add(millis);
            }
            if (millis % 200 == 0) {
                throttle.madeNoOrder(Time.MILLIS, sentMillis.size(), nowNs);
            }
            long tookMillis = sentMillis.isEmpty() ? 0 : millis - sentMillis.element();
            if (tookMillis * Time.MILLIS > LeaderCalls.PATIENCE_NS) {
                sentMillis.remove();
                throttle.madeNoOrder(tookMillis * Time.MILLIS, sentMillis.size(), nowNs);
            } else if (millis % 8 == 0 && tookMillis > 0) {
                sentMillis.remove();
                throttle.taken(tookMillis * Time.MILLIS, sentMillis.size(), nowNs);
            }
            longestMillis = millis < 15_000 ? 0 : Math.max(longestMillis, tookMillis);
        }

        assertThat(longestMillis).isLessThan(2_000);
    }

    /** The leader answers each repeat in 50 ms, and has time for all new orders. */
    @Test
    void repeatsOfSettledOrdersDoNotKeepNewOnesOutOnceTheFloodHasPassed() {
        throttle.taken(Time.MILLIS, 0, 0);
        throttle.shed(0, 0);
        long tookNs = 50 * Time.MILLIS;
        long lastRefusalMillis = 0;
        for (long millis = 0; millis < 30_000; millis += 50) {
            long nowNs = millis * Time.MILLIS;
            int repeats = 0;
            for (int repeat = 0; repeat < 600; repeat++) {
                repeats += throttle.admits("flooder" + repeat, repeats, nowNs) ? 1 : 0;
            }
            for (int order = 0; order < 2; order++) {
                if (throttle.admits("ann", repeats, nowNs)) {
                    throttle.taken(tookNs, repeats, nowNs);
                } else {
                    lastRefusalMillis = millis;
                }
            }
            while (repeats > 0) {
                throttle.madeNoOrder(tookNs, --repeats, nowNs);
            }
        }

        assertThat(lastRefusalMillis).isLessThan(3_000);
    }

    /** The flooders' queues deliver 10,000 orders a second, and the steady trader sends 20. */
    @Test
    @ExpectedToFail(
            value = "a steady trader counts as much as one whose queue is draining",
            withExceptions = MultipleFailuresError.class)
    void aSteadyTraderIsNotRefusedWhileFloodersQueuesDrain() {
        Random random = new Random(1);
        throttle.shed(0, 0);
        List<Long> refusedAtMillis = new ArrayList<>();
        for (long millis = 0; millis < 20_000; millis += 50) {
            int unanswered = 0;
            for (int order = 0; order < 500; order++) {
                unanswered +=
                        throttle.admits("flooder" + random.nextInt(600), unanswered, millis * Time.MILLIS) ? 1 : 0;
            }
            if (!throttle.admits("steady", unanswered, millis * Time.MILLIS)) {
                refusedAtMillis.add(millis);
            }
        }

        assertSoftly(promise -> promise.assertThat(refusedAtMillis).allMatch(millis -> millis < 10_000));
    }

    @Test
    void slowAnswersToADesksUsualOrdersAreNoFlood() {
        for (long millis = 0; millis < 10_000; millis += 5) {
            assertThat(throttle.admits("ann", 400, millis * Time.MILLIS)).isTrue();
            throttle.taken(2_000 * Time.MILLIS, 400, millis * Time.MILLIS);
        }
    }

    @Test
    void aSlowLeaderThatShedsNoMoreIsSoonGivenAllOfADesksOrders() {
        throttle.taken(Time.MILLIS, 0, 0);
        throttle.shed(0, 0);
        int unanswered = 0;
        for (long millis = 0; millis < 3_000; millis += 100) {
            long nowNs = millis * Time.MILLIS;
            IntStream.range(0, unanswered).forEach(each -> throttle.taken(100 * Time.MILLIS, 0, nowNs));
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
