package io.crossvenue.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportCheckTest {
    private static final long SIZE = 100;
    private static final long FEE_MAX = SIZE * Execution.FEE_MAX_MICROS;

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -FEE_MAX - 1, FEE_MAX + 1, 5_000_000_000_000_000_000L, Long.MAX_VALUE})
    void aFeeThatCouldOverflowATotalLeavesTheChildAtRisk(long feeMicros) {
        assertThat(new ReportCheck(Sizes.ONE).vetted(filled(feeMicros, 5))).isInstanceOf(VenueReport.Unclear.class);
        assertThat(new ReportCheck(Sizes.ONE).vetted(List.of(filled(feeMicros, 5))))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-FEE_MAX, 0, FEE_MAX})
    void aMereOverchargeOrRebateIsPassedOn(long feeMicros) {
        assertThat(new ReportCheck(Sizes.ONE).vetted(filled(feeMicros, 5))).isEqualTo(filled(feeMicros, 5));
        assertThat(new ReportCheck(Sizes.ONE).vetted(List.of(filled(feeMicros, 5))))
                .containsExactly(filled(feeMicros, 5));
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1, 253_402_300_800_000_000L, Long.MAX_VALUE})
    void aFillWithAnImpossibleDateStandsWithoutIt(long venueAtMicros) {
        assertThat(new ReportCheck(Sizes.ONE).vetted(filled(7, venueAtMicros))).isEqualTo(filled(7, 0));
        assertThat(new ReportCheck(Sizes.ONE).vetted(List.of(filled(7, venueAtMicros))))
                .containsExactly(filled(7, 0));
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1, 253_402_300_800_000_000L, Long.MAX_VALUE})
    void soDoesACorrectionAndItsFillKeepsItsOwn(long venueAtMicros) {
        for (boolean bust : new boolean[] {false, true}) {
            VenueReport.Found report = filled(7, 5, new Restatement("c", bust, venueAtMicros));
            VenueReport.Found undated = filled(7, 5, new Restatement("c", bust, 0));

            assertThat(new ReportCheck(Sizes.ONE).vetted(report)).isEqualTo(undated);
            assertThat(new ReportCheck(Sizes.ONE).vetted(List.of(report))).containsExactly(undated);
        }
    }

    @Test
    void aFractionOfAContractLeavesTheChildAtRisk() {
        VenueReport.Found whole = filled(0, 5);

        assertThat(List.of(
                        whole.with(99_50, List.of()),
                        whole.with(1_00, List.of(new Execution("x", 5_000, 1_50, 0))),
                        new VenueReport.Reduced("c1", 9, 1_50)))
                .allSatisfy(report ->
                        assertThat(new ReportCheck(Sizes.ONE).vetted(report)).isInstanceOf(VenueReport.Unclear.class));
    }

    private static VenueReport.Found filled(long feeMicros, long venueAtMicros) {
        return filled(feeMicros, venueAtMicros, null);
    }

    private static VenueReport.Found filled(long feeMicros, long venueAtMicros, Restatement restatement) {
        Execution fill =
                new Execution("x", 5_000, Sizes.of(SIZE), feeMicros, venueAtMicros, LiquidityFlag.TAKER, restatement);
        return new VenueReport.Found(
                "c1", 9, 0, 9, ChildState.FILLED, Sizes.of(SIZE), List.of(fill), VenueReport.Trouble.NONE, "");
    }
}
