package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import java.util.List;
import org.junit.jupiter.api.Test;

class VenueTermsTest {
    private static final long SECOND = 1_000_000;
    private static final long DAY = 86_400 * SECOND;
    private static final long NOW = 20_000 * DAY;

    private final VenueTerms venue = new VenueTerms("A", Finality.ORDERED, 100, 100, 0, flat(1))
            .withFee(all(3), NOW + 7 * DAY, NOW)
            .withFee(all(2), NOW + DAY, NOW);

    @Test
    void noEditChangesTheLogonName() {
        VenueTerms named = venue.loggingOnAs("DESK2");

        assertThat(List.of(
                        named.with(Finality.NONE, 10, 5, 5),
                        named.with(SelfTrade.CANCEL_RESTING),
                        named.withFee(all(9), 0, NOW),
                        named.withOnlyFee(flat(9), 0, NOW),
                        named.withoutFee(NOW + DAY, NOW)))
                .extracting(VenueTerms::logonName)
                .containsOnly("DESK2");
    }

    @Test
    void correctingTodaysScheduleKeepsEveryAnnouncedOne() {
        VenueTerms corrected = venue.withFee(all(9), 0, NOW);

        assertThat(corrected.feeAt(NOW)).isEqualTo(flat(9));
        assertThat(corrected.announcedAfter(NOW))
                .containsExactly(new AnnouncedFee(all(2), NOW + DAY), new AnnouncedFee(all(3), NOW + 7 * DAY));
    }

    @Test
    void aCorrectionAppliesToTheScheduleInForceOrToTheOneOfItsTime() {
        long later = NOW + DAY + 3_600 * SECOND;

        assertThat(venue.withFee(all(9), 0, later).possibleFees(later)).containsExactly(flat(9), flat(3));
        assertThat(venue.withFee(all(9), NOW + DAY, NOW).possibleFees(NOW)).containsExactly(flat(1), flat(9), flat(3));
    }

    @Test
    void eachScheduleStaysInTheChecksForAMinuteAfterItIsReplaced() {
        long changeover = NOW + DAY;
        VenueTerms edited = venue.withFee(all(4), NOW + 9 * DAY, changeover + SECOND);

        assertThat(edited.possibleFees(changeover + 59 * SECOND)).containsExactly(flat(1), flat(2), flat(3), flat(4));
        assertThat(edited.possibleFees(changeover + 60 * SECOND)).containsExactly(flat(2), flat(3), flat(4));
        assertThat(edited.possibleFees(NOW + 10 * DAY)).containsExactly(flat(4));
    }

    @Test
    void onlyAScheduleThatIsYetToStartCanBeWithdrawn() {
        assertThat(venue.withoutFee(NOW + DAY, NOW).possibleFees(NOW)).containsExactly(flat(1), flat(3));
        assertThatThrownBy(() -> venue.withoutFee(NOW + DAY, NOW + DAY)).hasMessageContaining("yet to start");
        assertThatThrownBy(() -> venue.withoutFee(NOW + 2 * DAY, NOW)).hasMessageContaining("yet to start");
    }

    @Test
    void aChangeInALogOfTheFirstReleaseStillReplacesWhatWasAnnounced() {
        assertThat(venue.withOnlyFee(flat(9), 0, NOW).possibleFees(NOW)).containsExactly(flat(9));
    }

    private static FeeParts all(long micros) {
        return FeeParts.all(flat(micros));
    }

    private static FeeSchedule flat(long micros) {
        return new FeeSchedule(new FeeRates(0, 0, micros), FeeRates.FREE, 1, Rounding.UP);
    }
}
