package io.crossvenue.core.gateway;

import static io.crossvenue.core.Time.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.gateway.QueryTiming.Haste;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The venue's round trip is 20 ms, and its status store is 5 ms behind. */
class QueryTimingTest {
    private final QueryTiming timing = new QueryTiming() {};
    private final VenueTiming venue = new VenueTiming();

    @BeforeEach
    void measure() {
        for (int i = 0; i < 10; i++) {
            venue.roundTrip(20 * MILLIS);
        }
        venue.answered(5_000, 0);
    }

    @ParameterizedTest
    @CsvSource({"200, 25", "38, 18", "25, 11", "0, 11", "-1, 20"})
    void theFirstQueryLeavesInTimeForTheGoalUnlessThatHasPassed(long spareMillis, long askMillis) {
        assertThat(timing.firstAskNs(venue, spareMillis * MILLIS)).isEqualTo(askMillis * MILLIS);
    }

    @Test
    void aStandingBooksChildrenEarnNoMoreQueriesThanAFewOthersDo() {
        assertThat(goalAfter(10)).isEqualTo(goalAfter(1)).isLessThan(goalAfter(0));
    }

    private static long goalAfter(int othersPerImmediateChild) {
        QueryPace pace = new QueryPace();
        for (int i = 0; i < 1_000; i++) {
            pace.childSent(true);
            for (int other = 0; other < othersPerImmediateChild; other++) {
                pace.childSent(false);
            }
        }
        return pace.spareNs(0);
    }

    @ParameterizedTest
    @CsvSource({"900, 1800", "1500, 2000", "4000, 2000"})
    void aSlowSpellPutsTheFirstQueryOffByNoMoreThanTwoSeconds(long tripMillis, long askMillis) {
        VenueTiming slow = new VenueTiming();
        for (int i = 0; i < 10; i++) {
            slow.roundTrip(tripMillis * MILLIS);
        }

        assertThat(timing.firstAskNs(slow, QueryTiming.NO_HURRY)).isEqualTo(askMillis * MILLIS);
    }

    @Test
    void aChildThatNobodyWaitsForIsAskedAboutLast() {
        assertThat(timing.firstAskNs(venue, QueryTiming.NO_HURRY)).isEqualTo(40 * MILLIS);
    }

    @ParameterizedTest
    @CsvSource({
        "1, TOO_EARLY, 5",
        "1, AWAITED, 10",
        "1, NONE, 20",
        "2, TOO_EARLY, 20",
        "3, AWAITED, 40",
        "50, NONE, 500"
    })
    void onlyTheFirstRepeatIsHurried(int asked, Haste haste, long afterMillis) {
        assertThat(timing.askAgainNs(venue, asked, haste) / MILLIS).isEqualTo(afterMillis);
    }
}
