package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class PositionCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2");

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void aHedgeIsShownAndClosedOnBothVenuesThroughALeadersKill() throws Exception {
        CLUSTER.setBook("alder", "C0", "0.40 500", "0.50 500");
        CLUSTER.setBook("birch", "C0", "0.44 500", "0.56 500");
        terminal.await("book C0", "alder 0.50");
        terminal.await("book C0", "birch 0.56");
        terminal.ok("buy C0 100 0.60");
        terminal.ok("buy C0 100 0.70 --no");
        int leader = CLUSTER.leader();
        CLUSTER.kill(leader);

        JsonNode hedged = terminal.json("positions C0").at("/positions/0");
        assertThat(hedged.path("byVenue").toString()).isEqualTo("{\"alder\":100,\"birch\":-100}");
        assertThat(hedged.path("mark").asText()).isEqualTo("0.47");
        assertThat(money(hedged, "cash").add(money(hedged, "fees"))).isEqualByComparingTo("-6");
        assertThat(terminal.ok("admin positions --by venue --contract C0").replaceAll(" +", " "))
                .containsSubsequence("birch 53.00 -100", "alder 47.00 100");

        terminal.ok("admin kill trader T0");
        assertThat(terminal.refused("close C0")).contains("kill switch");
        terminal.ok("close C0 --trader T0");
        terminal.ok("admin unkill trader T0");
        CLUSTER.restart(leader);

        JsonNode flat = terminal.json("positions C0").at("/positions/0");
        assertThat(flat.path("byVenue").toString()).isEqualTo("{\"alder\":0,\"birch\":0}");
        assertThat(money(flat, "realized").add(money(flat, "fees"))).isEqualByComparingTo("-22");
        assertThat(terminal.refused("sell C0 1 0.10 --reduce-only")).contains("not long");
        terminal.ok("admin retire C0");
        assertThat(terminal.json("positions").at("/retired/realized")).isEqualTo(flat.path("realized"));
    }

    @Test
    void anOrderTakesOnlyWhatAVenuesCashCovers() throws Exception {
        CLUSTER.control("cedar", "PUT", "/settings", Map.of("cash", 10));
        CLUSTER.setBook("cedar", "C1", "", "0.40 500");
        CLUSTER.setBook("birch", "C1", "", "0.50 500");
        terminal.await("book C1", "cedar 0.40");
        terminal.await("book C1", "birch 0.50");
        terminal.await("admin balances", "cedar 10.00");
        terminal.await("quote buy C1 100 0.60 --json", "no-funds");

        JsonNode order = terminal.json("buy C1 100 0.60");

        assertThat(order.path("children").findValuesAsText("state")).containsExactly("filled", "filled");
        assertThat(order.path("filled").asInt()).isEqualTo(100);
        terminal.await("admin balances", "cedar 0.");
        terminal.await("admin health", "too little cash");
    }

    private static BigDecimal money(JsonNode row, String name) {
        return new BigDecimal(row.path(name).asText());
    }
}
