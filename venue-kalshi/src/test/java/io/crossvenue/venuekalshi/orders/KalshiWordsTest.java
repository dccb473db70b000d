package io.crossvenue.venuekalshi.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.venuekalshi.link.RestAnswer;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Kalshi's answers prove, in cases that the simulated venue does not produce. */
class KalshiWordsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        400 | {"error": {"code": "a_code_from_next_year"}} | true
        400 | {"code": "bad_request"}                      | true
        429 | {"error": "too many requests"}               | true
        409 | {"error": {"code": "order_already_exists"}}  | false
        409 | {"error": {"code": "order_in_progress"}}     | false
        408 | {"error": {"code": "context_canceled"}}      | false
        503 | {"error": {"code": "service_unavailable"}}   | false
        404 | <html>a proxy's page</html>                  | false
        """)
    void aRefusalIsFinalOnlyIfTheOrderCannotBeLive(int status, String body, boolean isFinal) {
        assertThat(OrderRefusals.isFinal(new RestAnswer(status, KalshiJson.parse(body))))
                .isEqualTo(isFinal);
    }

    @Test
    void anEndWithNoTotalIsNotReadAsUnfilled() {
        assertThatThrownBy(() -> KalshiOrder.of(cancelled().without("fill_count_fp")))
                .hasMessage("fill_count_fp is missing");
    }

    @Test
    void aStatusThatIsNotKnownProvesNothing() {
        assertThat(KalshiOrder.of(cancelled().put("status", "unknown"))).isNull();
    }

    @Test
    void aReadExplainsACancelOnlyByItsExpiry() {
        assertThat(KalshiOrder.of(cancelled().put("expiration_time", "2031-01-01T00:00:10Z")))
                .extracting("reason")
                .isEqualTo(VenueReport.Found.UNEXPLAINED);
        assertThat(KalshiOrder.of(cancelled().put("expiration_time", "2031-01-01T00:00:09Z")))
                .extracting("reason")
                .isEqualTo("expired");
    }

    private static ObjectNode cancelled() {
        return KalshiJson.object()
                .put("order_id", "1")
                .put("ticker", "T")
                .put("book_side", "bid")
                .put("status", "canceled")
                .put("fill_count_fp", "1.25")
                .put("remaining_count_fp", "0.00")
                .put("created_time", "2031-01-01T00:00:00Z")
                .put("last_update_time", "2031-01-01T00:00:09.5Z");
    }
}
