package io.crossvenue.venue.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crossvenue.venue.Configs;
import io.crossvenue.venue.config.MarketSettings;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairPricesTest {
    private final MarketSettings market = Configs.read(Configs.market("listedShare: 0.1"), MarketSettings.class);

    @Test
    void processesAgreeHoweverOftenTheyLookAndWheneverTheyHearOfAJump() {
        FairPrices eager = new FairPrices(5, 10, 6, market);
        FairPrices lazy = new FairPrices(5, 10, 6, market);
        VenueEvent.Jump jump = new VenueEvent.Jump(3, new BigDecimal("0.30"));
        eager.jump(jump);
        for (long ms = 0; ms <= 600_000; ms += 10) {
            eager.advanceTo(
                    ms * 1000, contract -> assertThat(eager.price(contract)).isBetween(300, 9700));
        }
        lazy.advanceTo(600_000_000);
        lazy.jump(jump);

        assertThat(IntStream.range(0, 10)).allMatch(contract -> eager.price(contract) == lazy.price(contract));
    }

    @Test
    void movesComeAtTheirRateWithTheirSkew() {
        int[] moves = new int[4];
        new FairPrices(5, 4, 6, market).advanceTo(1_000_000_000, contract -> moves[contract]++);

        for (int rank = 0; rank < 4; rank++) {
            assertThat(moves[rank]).isCloseTo(48_000 / (rank + 1), withinPercentage(3));
        }
    }

    @Test
    void everyContractStartsInRangeAndIsOnTwoVenuesAtLeast() {
        FairPrices fair = new FairPrices(5, 1000, 6, market);

        assertThat(IntStream.range(0, 1000)).allSatisfy(contract -> {
            assertThat(fair.price(contract)).isBetween(500, 9500);
            assertThat(IntStream.range(0, 6).filter(venue -> fair.listed(contract, venue)))
                    .hasSizeBetween(2, 5);
        });
    }
}
