package io.crossvenue.router.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.TradingDay;
import io.crossvenue.router.loss.LossRule.Profit;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossRuleTest {
    @ParameterizedTest
    @CsvSource({
        "2027-01-10T21:59:59Z, 2027-01-09T22:00:00Z",
        "2027-01-10T22:00:00Z, 2027-01-10T22:00:00Z",
        "2027-03-14T20:59:59Z, 2027-03-13T22:00:00Z",
        "2027-03-14T21:00:00Z, 2027-03-14T21:00:00Z"
    })
    void aDayBeginsByItsZonesClockInSummerAndWinter(Instant now, Instant began) {
        LossRule rule = LossRule.at(now.toEpochMilli() * 1_000, new TradingDay(17 * 60, "America/New_York"), 0);

        assertThat(rule.dayMicros()).isEqualTo(began.toEpochMilli() * 1_000);
    }

    @Test
    void aShardThatHasNeverAnsweredCountsFromItsFirstAnswer() {
        LossRule rule = new LossRule(2_000, 1_000, 1);

        LossCount first = rule.next(null, 100, Arrays.asList(new Profit(1_500, -700), null), 0);
        assertThat(first).isEqualTo(new LossCount(1_000, List.of(-700L, LossCount.UNREAD), 0, 0, 0, List.of()));

        assertThat(rule.next(first, 100, List.of(new Profit(1_600, -810), new Profit(1_600, 900)), 0))
                .isEqualTo(new LossCount(1_000, List.of(-700L, 900L), 2_000, 110, 0, List.of()));
    }
}
