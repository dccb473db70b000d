package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PingsTest {
    @ParameterizedTest
    @CsvSource({"false, false, 3", "false, true, 3", "true, true, 3", "true, false, 100"})
    void onlyAClientWithHeartbeatsThatNeverAnswersMayStaySilent(boolean heartbeat, boolean answeredOnce, long sent) {
        Pings pings = new Pings(heartbeat);
        if (answeredOnce) {
            pings.answered();
        }

        assertThat(Stream.generate(pings::sendAnother)
                        .limit(100)
                        .takeWhile(open -> open)
                        .count())
                .isEqualTo(sent);
    }
}
