package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.router.call.Timing;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OrderBatchTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void eachChangeHasItsOwnOutcome() throws Exception {
        String batch =
                "{\"cancel\": [{\"orderId\": \"K1\"}], \"amend\": [{\"orderId\": \"K2\", \"size\": 5}], \"submit\": ["
                        + TestServer.ORDER + "]}";

        JsonNode answer = TestServer.JSON.readTree(
                server.call("POST", "/v1/batch", ScriptedFront.ALICE, batch).body());

        assertThat(answer.valueStream().map(list -> list.get(0).path("status").asInt()))
                .containsExactly(202, 503, 201);
        assertThat(answer.at("/cancel/0/order/orderId").asText()).isEqualTo("K1");
    }

    @Test
    void anAmendmentCarriesTheIdsOfItsOrdersLaterOnes() {
        String batch =
                "{'amend': [{'orderId': 'K1', 'amendId': 'a', 'size': 5}, {'orderId': 'K2', 'amendId': 'b', 'size': 5}, {'orderId': 'K1', 'amendId': 'c', 'size': 6}]}";

        server.call("POST", "/v1/batch", ScriptedFront.ALICE, batch.replace('\'', '"'));

        assertThat(server.front.timings)
                .extracting(Timing::laterAmendIds)
                .containsExactly(List.of("c"), List.of(), List.of());
    }

    @Test
    void badInputAnywhereRefusesTheWholeBatchAndNamesItsPlace() throws Exception {
        var answer = server.call(
                "POST",
                "/v1/batch",
                ScriptedFront.ALICE,
                "{\"amend\": [{\"orderId\": \"K1\", \"size\": 5}, {\"orderId\": \"K2\", \"size\": 0}]}");

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains("amend[1].size");
    }
}
