package io.crossvenue.router.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.TradingDay;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradingDaysTest {
    @ParameterizedTest
    @CsvSource({
        "2027-01-10T21:59:59Z, 2027-01-09T22:00:00Z",
        "2027-01-10T22:00:00Z, 2027-01-10T22:00:00Z",
        "2027-03-14T20:59:59Z, 2027-03-13T22:00:00Z",
        "2027-03-14T21:00:00Z, 2027-03-14T21:00:00Z"
    })
    void aDayBeginsByItsZonesClockInSummerAndWinter(String now, String began) {
        assertThat(TradingDays.start(new TradingDay(17 * 60, "America/New_York"), micros(now)))
                .isEqualTo(micros(began));
    }

    @Test
    void aNewStartTakesEffectWhenItNextComes() {
        TradingDay day = TradingDays.changed(TradingDay.MIDNIGHT_UTC, 9 * 60, "UTC", micros("2027-01-10T12:00:00Z"));

        assertThat(TradingDays.start(day, micros("2027-01-10T12:00:01Z"))).isEqualTo(micros("2027-01-10T00:00:00Z"));
        assertThat(TradingDays.start(day, micros("2027-01-11T08:59:59Z"))).isEqualTo(micros("2027-01-10T00:00:00Z"));
        assertThat(TradingDays.start(day, micros("2027-01-11T09:00:00Z"))).isEqualTo(micros("2027-01-11T09:00:00Z"));
        assertThat(TradingDays.changed(day, 9 * 60, "UTC", micros("2027-01-11T12:00:00Z")))
                .isEqualTo(day);
    }

    @Test
    void aZoneThatThisJdkLacksCanBeReplaced() {
        assertThat(TradingDays.changed(new TradingDay(0, "Mars/Olympus"), 0, "UTC", 1)
                        .zone())
                .isEqualTo("UTC");
    }

    private static long micros(String time) {
        return Instant.parse(time).toEpochMilli() * 1_000;
    }
}
