package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venuefix.orders.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizeStepTest {
    @Test
    void aVenueOfWholeContractsTakesNoFraction() {
        Rig rig = new Rig("");

        assertThat(rig.logOn().send(bid(1_50)).news()).containsExactly("A-1 REJECTED 0 INVALID");
        assertThatThrownBy(() -> rig.venue.setBook("C0", Configs.read("{asks: [['0.5', 1.5]]}", OtherOrders.class)))
                .hasMessage("size 1.5 is not whole, and sizeStep is 1");
    }

    @Test
    void hundredthsTradeShowAndSurviveARestart() {
        Rig rig = new Rig("venue: {sizeStep: '0.01', fee: {taker: {flat: '0.02'}}}");
        Screen screen = rig.watch(1);
        rig.book("asks: [['0.50', 1.05]]");

        assertThat(rig.logOn().send(bid(2_50)).news()).endsWith("A-1 WORKING 1.05 1.05@50");
        assertThat(screen.book()).isEqualTo("1.45@50 |");
        assertThat(rig.recorded("fill", "size", "fee")).containsExactly("1.05 0.021");

        rig.run(100);
        rig.host.kill();
        rig.start();
        assertThat(rig.watch(1).book()).isEqualTo("1.45@50 |");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "0.01, true"})
    void otherFirmsSizesAndPartialFillsAreMultiplesOfTheStep(String step, boolean fractions) {
        Rig rig = new Rig("venue: {sizeStep: '" + step + "'}, faults: {partialFill: 1}, market: "
                + Configs.market("updatesPerSec: 2000"));
        Screen screen = rig.watch(1);
        DeskConnection desk = rig.logOn();
        for (int n = 0; n < 20; n++) {
            desk.take("A-" + n, 99, 500);
            rig.run(50);
        }

        assertThat(screen.book().contains(".")).isEqualTo(fractions);
        assertThat(rig.recorded("fill", "size")).isNotEmpty();
        assertThat(rig.recorded("fill", "size").toString().contains(".")).isEqualTo(fractions);
    }

    private static Request.NewOrder bid(long hundredths) {
        return new Request.NewOrder("A-1", "C0", true, 5_000, hundredths, false, 0);
    }
}
