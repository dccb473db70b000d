package io.crossvenue.venuekalshi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venuekalshi.markets.KalshiMarket;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KalshiMarketTest {
    @ParameterizedTest
    @CsvSource({
        "0.0100, 0.0100, 100",
        "0.0010, 0.0100, 100",
        "0.0010, 0.0050, 50",
        "0.0020, 0.0050, 100",
        "0.0001, 0.0020, 20"
    })
    void theTickIsValidInEveryBand(String outer, String inner, int tick) {
        ObjectNode json = market("active");
        Stream.of(outer, inner, outer)
                .forEach(step -> json.withArray("price_ranges").addObject().put("step", step));

        assertThat(KalshiMarket.of(json).tick()).isEqualTo(tick);
    }

    @ParameterizedTest
    @CsvSource({"0.333333, 3333", "0.666667, 6667", "1.000000, 10000"})
    void aPayoutOfSixDecimalsIsRounded(String dollars, int payout) {
        assertThat(KalshiMarket.of(market("determined").put("settlement_value_dollars", dollars))
                        .payout())
                .isEqualTo(payout);
    }

    private static ObjectNode market(String status) {
        return KalshiJson.object().put("ticker", "C0").put("event_ticker", "E").put("status", status);
    }
}
