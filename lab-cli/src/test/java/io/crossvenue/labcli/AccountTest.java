package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("slow")
class AccountTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void anAccountIsOneOfTheTermsAndReturnsOnTheOrderAndItsExportedFills() throws Exception {
        String buy = "buy C0 10 0.60 --as T1 --id a --account ";
        CLUSTER.setBook("alder", "C0", "", "0.50 10");
        terminal.await("book C0 --as T1", "0.50");

        JsonNode order = terminal.json(buy + "=Fund,é");

        assertThat(order.path("account").asText()).isEqualTo("=Fund,é");
        assertThat(terminal.ok(buy + "=Fund,é")).contains("account =Fund,é");
        assertThat(terminal.refused(buy + "other")).contains("other terms");
        assertThat(terminal.refused(buy + "x".repeat(65))).contains("account must have 1 to 64");
        assertThat(terminal.ok("export --as T1")).contains(",account", ",\"'=Fund,é\"");
    }
}
