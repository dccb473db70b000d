package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code enterBy} over HTTP and from the command line, on real processes. */
@Tag("slow")
class EnterByCallsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void aLateSubmitIsGoneAndARepeatMustKeepItsTime() throws Exception {
        ApiDescription api = new ApiDescription(CLUSTER.info().routers().get(1).http());
        String key = CLUSTER.key(0);
        Instant now =
                Instant.parse(api.call(200, key, "getStatus", "").path("time").asText());
        Instant later = now.plusSeconds(3_600);

        assertThat(api.call(410, key, "submitOrder", order("late", now.minusSeconds(1)))
                        .path("detail")
                        .asText())
                .contains("enterBy", "never entered");
        JsonNode entered = api.call(201, key, "submitOrder", order("early", later));
        assertThat(Instant.parse(entered.path("enterBy").asText())).isEqualTo(later);
        api.call(200, key, "submitOrder", order("early", later));
        api.call(409, key, "submitOrder", order("early", later.plusSeconds(1)));
        assertThat(api.call(200, key, "listOrders", "").findValuesAsText("clientOrderId"))
                .containsExactly("early");
    }

    @Test
    void theCommandLineAlwaysSetsItAndARunWithTheSameIdIsStillARepeat() throws Exception {
        JsonNode order = terminal.json("buy C0 1 0.10 --as T1");
        String enterBy = order.path("enterBy").asText();

        assertThat(Duration.between(Instant.parse(order.path("createdAt").asText()), Instant.parse(enterBy)))
                .isBetween(Duration.ZERO, Duration.ofSeconds(11));
        String repeat =
                "buy C0 1 0.10 --as T1 --id " + order.path("clientOrderId").asText() + " --enter-by " + enterBy;
        assertThat(terminal.json(repeat).path("orderId")).isEqualTo(order.path("orderId"));
        JsonNode own = terminal.json("buy C0 1 0.10 --as T1 --id own");
        assertThat(own.has("enterBy")).isTrue();
        assertThat(terminal.json("buy C0 1 0.10 --as T1 --id own").path("orderId"))
                .isEqualTo(own.path("orderId"));
        assertThat(terminal.refused("buy C0 2 0.10 --as T1 --id own")).contains("with other terms");
        assertThat(terminal.refused("buy C0 1 0.10 --as T1 --enter-by 2020-01-01T00:00:00Z"))
                .contains("never entered");
    }

    @Test
    void theOptionsThatAnyRunAdvisesFindTheOrderOfAnotherRun() throws Exception {
        JsonNode order = terminal.json("buy C0 1 0.10 --as T1 --id twice");
        Instant enterBy = Instant.parse(order.path("enterBy").asText());

        for (Instant advised : new Instant[] {enterBy.minusSeconds(60), enterBy.plusSeconds(60)}) {
            String options = " --as T1 --id twice --enter-by " + advised;
            assertThat(terminal.json("buy C0 1 0.10" + options).path("orderId")).isEqualTo(order.path("orderId"));
            assertThat(terminal.refused("buy C0 2 0.10" + options)).contains("with other terms");
        }
    }

    private static String order(String id, Instant enterBy) {
        return "{'clientOrderId':'%s','contract':'C0','side':'buy','size':1,'limit':'0.10','timeInForce':'gtc','enterBy':'%s'}"
                .formatted(id, enterBy);
    }
}
