package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("slow")
class TradedTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void aBustedOrderShowsWhatStandsBesideWhatFilled() throws Exception {
        CLUSTER.setBook("alder", "C0", "", "0.50 200");
        terminal.await("book C0 --as T1", "0.50");
        CLUSTER.control("alder", "PUT", "/faults", Map.of("bust", 1));
        String buy = "buy C0 200 0.60 --as T1 --id a";

        JsonNode filled = terminal.json(buy);
        assertThat(filled.at("/traded/size").asLong()).isEqualTo(200);
        assertThat(filled.at("/traded/fees")).isEqualTo(filled.path("fees"));
        assertThat(filled.at("/traded/averageNetPrice")).isEqualTo(filled.path("averageNetPrice"));
        terminal.await(buy, "after corrections, traded 0");

        assertThat(terminal.ok("list --as T1").replaceAll(" +", " "))
                .contains("FILLED TRADED NET PRICE FEES", "filled 200 0 - 0.00");
        assertThat(terminal.json(buy).path("traded"))
                .hasToString("{\"size\":0,\"fees\":\"0.00\",\"averageNetPrice\":null}");
    }
}
