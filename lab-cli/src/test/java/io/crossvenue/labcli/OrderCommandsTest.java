package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OrderCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void everyViewOfAnOrderShowsItsOptions() throws Exception {
        assertThat(terminal.ok("list --as T1")).doesNotContain("VENUES", "POST ONLY", "WORK FOR MS");
        String resting = "buy C0 10 0.40 --as T1 --id a --tif gtc --post-only --venues alder,birch";

        assertThat(terminal.ok(resting)).contains("gtc, post only, only on alder, birch");
        assertThat(terminal.ok("buy C0 10 0.40 --as T1 --work-for-ms 0")).contains("ioc, works for 0 ms");
        assertThat(terminal.ok("buy C0 10 0.40 --as T1 --pay-for-speed 0.01")).contains("pays up to 0.01 for speed");
        assertThat(terminal.ok("explain --as T1 "
                        + terminal.json(resting).path("orderId").asText()))
                .contains("gtc, post only, only on alder, birch");
        assertThat(terminal.ok("list --as T1").replaceAll(" +", " "))
                .contains("WORK FOR MS POST ONLY VENUES", " 0 - -", " - true alder, birch");
    }

    @Test
    void anOperatorExplainsAndCancelsAnyTradersOrderByAChildsId() throws Exception {
        String child = terminal.json("buy C1 10 0.40 --as T2 --tif gtc")
                        .path("orderId")
                        .asText() + "-1";

        assertThat(terminal.refused("cancel --as T3 " + child)).contains("order");
        assertThat(terminal.ok("admin explain " + child)).contains("for T2", "Status working", "History");
        assertThat(terminal.ok("admin cancel " + child)).contains("Status cancelled (operator)");
    }
}
