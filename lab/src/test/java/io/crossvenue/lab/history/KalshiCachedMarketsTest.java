package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Stop;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kalshi's reads of markets trail its stream. */
@Tag("slow")
class KalshiCachedMarketsTest {
    private final Routers routers = Routers.onKalshi(1, Map.of("protocol", "kalshi"));

    @BeforeEach
    void restABidAndLetReadsTrail() {
        routers.rest("bid");
        routers.runFor(2_000);
        routers.play(new VenueEvent.SetSettings(SettingsChange.ofStatusLag(5_000), null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCloseOrAResultOnTheStreamStandsAgainstEveryLaterRead(boolean result) {
        routers.play(
                result
                        ? new ObjectMapper()
                                .convertValue(
                                        Map.of("do", "resolve", "contract", "C0", "payout", "0"), VenueEvent.class)
                        : new VenueEvent.Close("C0"));

        for (int look = 0; look < 80; look++) {
            routers.runFor(250);
            OrderKey key = Routers.key("late " + look);
            assertThat(routers.refused(routers.send(front -> front.submit(key, Routers.RESTING)))
                            .code())
                    .isEqualTo(RefusalCode.CONTRACT_CLOSED);
        }
        assertThat(routers.order("bid").stop()).isEqualTo(Stop.CONTRACT_CLOSED);
    }
}
