package io.crossvenue.router.shard.history;

import static io.crossvenue.core.Time.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListPaceTest {
    private static final long SECOND_NS = 1_000 * MILLIS;
    private static final int PAGE = 200;

    private final ListPace pace = new ListPace(0);

    /** The venue takes a millisecond for a page, and each child ends as it is sent. */
    @ParameterizedTest
    @ValueSource(ints = {500, 3_000, 20_000, 60_000})
    void theCheckStaysWithinTwoSecondsOfTheChildrenSent(int perSec) {
        long nowNs = 0;
        long listed = 0;
        while (nowNs < 120 * SECOND_NS) {
            nowNs += SECOND_NS;
            assertThat(pace.due(nowNs, sent(perSec, nowNs))).isTrue();
            pace.began(nowNs, sent(perSec, nowNs));
            for (int children = PAGE; children == PAGE; ) {
                nowNs += MILLIS;
                assertThat(sent(perSec, nowNs) - listed).isLessThan(2L * perSec);
                children = (int) Math.min(PAGE, sent(perSec, nowNs) - listed);
                listed += children;
                nowNs += pace.page(children, 0);
            }
            pace.ended(nowNs);
        }
    }

    @Test
    void aQuietVenueIsListedEveryTenSeconds() {
        pace.began(0, 0);
        pace.ended(0);

        assertThat(pace.due(9 * SECOND_NS, 399)).isFalse();
        assertThat(pace.due(10 * SECOND_NS, 0)).isTrue();
    }

    @Test
    void moreRestingChildrenThanQueriesCouldGoRoundAreListedEveryTwoSeconds() {
        pace.began(0, 0);
        pace.page(PAGE, PAGE);
        pace.ended(0);

        assertThat(pace.due(SECOND_NS, 0)).isFalse();
        assertThat(pace.due(2 * SECOND_NS, 0)).isTrue();
    }

    @Test
    void aLargeStandingBookIsListedLessOften() {
        pace.began(0, 0);
        for (int page = 0; page < 100; page++) {
            pace.page(PAGE, PAGE);
        }
        pace.ended(0);

        assertThat(pace.due(24 * SECOND_NS, 39_999)).isFalse();
        assertThat(pace.due(SECOND_NS, 40_000)).isTrue();
        assertThat(pace.due(25 * SECOND_NS, 0)).isTrue();
    }

    private static long sent(int perSec, long nowNs) {
        return perSec * nowNs / SECOND_NS;
    }
}
