package io.crossvenue.core.money;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.order.Terms;
import java.math.BigDecimal;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeeScheduleTest {
    @ParameterizedTest
    @CsvSource({
        "70000,UP,500,0.34",
        "70000,UP,1000,0.63",
        "70000,UP,2500,1.32",
        "70000,UP,5000,1.75",
        "17500,UP,500,0.09",
        "17500,UP,1000,0.16",
        "17500,UP,2500,0.33",
        "17500,UP,5000,0.44",
        "69500,HALF_EVEN,100,0.07",
        "69500,HALF_EVEN,1000,0.63",
        "69500,HALF_EVEN,3000,1.46",
        "69500,HALF_EVEN,5000,1.74",
        "69500,HALF_EVEN,6500,1.58",
        "60000,HALF_UP,3500,1.37"
    })
    void aHundredContractsCostWhatVenuesPublish(long quadratic, Rounding rounding, int price, String dollars) {
        FeeSchedule fee = Fees.quadratic(quadratic, rounding);

        assertThat(Dollars.moneyText(fee.feeMicros(fee.taker(), price, 100_00))).isEqualTo(dollars);
    }

    @Property(seed = "1", tries = 3_000)
    void wholeNumbersGiveWhatDecimalsGive(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 9_999) int price,
            @ForAll @LongRange(min = 1, max = Terms.SIZE_MAX) long size) {
        FeeSchedule fee = Fees.random(new Random(seed));

        assertThat(fee.feeMicros(fee.taker(), price, size)).isEqualTo(Fees.plainFee(fee, fee.taker(), price, size));
        assertThat(fee.feeMicros(fee.maker(), price, size)).isEqualTo(Fees.plainFee(fee, fee.maker(), price, size));
    }

    @ParameterizedTest
    @CsvSource({"0,above 0", "1,below 1", "-0.5,above 0", "0.50001,4 decimals", "1e999999999,too large"})
    void aBadPriceIsRefusedByName(String text, String complaint) {
        assertThatThrownBy(() -> Dollars.price("limit", new BigDecimal(text)))
                .hasMessageContaining("limit")
                .hasMessageContaining(complaint);
    }
}
