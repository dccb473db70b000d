package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Searches and the execution report, on two shards of which some routers hold no replica, and whose leader is killed. */
@Timeout(180)
@Tag("slow")
class OversightTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.shards=2", "cluster.routers=4", "cluster.replicas=3");

    private final Terminal terminal = new Terminal(CLUSTER);

    @Test
    void openAndArchivedOrdersAreFoundAndCountedOnceAfterTheirCorrections() throws Exception {
        CLUSTER.setBook("alder", "C0", "", "0.50 60");
        CLUSTER.setBook("birch", "C0", "", "0.51 100");
        CLUSTER.setBook("cedar", "C1", "", "0.50 10");
        terminal.await("book C0", "alder 0.50");
        terminal.await("book C0", "birch 0.51");
        terminal.await("book C1", "cedar 0.50");
        JsonNode split = terminal.json("buy C0 100 0.55 --as T0 --id same --account a");
        CLUSTER.control("cedar", "PUT", "/faults", Map.of("bust", 1));
        JsonNode busted = terminal.json("buy C1 10 0.55 --as T1 --id same");
        terminal.await("explain " + id(busted) + " --as T1", "bust");
        JsonNode missed = terminal.json("buy C2 7 0.10 --as T0");
        JsonNode open = terminal.json("buy C3 3 0.10 --tif gtc --as T0 --account a");
        int killed = CLUSTER.leader();
        CLUSTER.kill(killed);

        assertFound("admin orders --from 2020-01-01", open, missed, busted, split);
        CLUSTER.restart(killed);
        assertFound("admin orders --account a", open);
        assertFound("admin orders --status filled,working --trader T0", open, split);
        assertFound("admin orders --status filled --id same", busted, split);
        assertFound(
                "admin orders --from " + busted.path("createdAt").asText() + " --to "
                        + open.path("createdAt").asText(),
                missed,
                busted);
        assertFound("list --id same --as T1", busted);
        assertFound("list --contract C2 --as T0", missed);
        assertFound("list --contract C2 --as T1");
        assertThat(terminal.refused("list --contract CO")).contains("unknown contract 'CO'");
        assertThat(terminal.refused("admin orders --trader TO")).contains("unknown trader 'TO'");
        assertThat(terminal.refused("list --status done")).contains("status");
        assertThat(terminal.refused("admin execution --key " + CLUSTER.key(0))).contains("operator");

        JsonNode explained = terminal.json("explain " + id(split) + " --as T0");
        BigDecimal paid = new BigDecimal("50.40").add(money(split, "fees"));
        BigDecimal atBest = money(explained.at("/seen/0"), "netPrice").multiply(BigDecimal.valueOf(100));
        for (int router = 0; router < 4; router++) {
            JsonNode report = read(router, "execution");
            JsonNode total = report.path("total");
            assertThat(Stream.of("orders", "asked", "filled")
                            .map(name -> total.path(name).asInt()))
                    .containsExactly(4, 120, 100);
            assertThat(money(total, "fees")).isEqualByComparingTo(money(split, "fees"));
            assertThat(money(total, "saving")).isPositive().isEqualByComparingTo(money(explained, "saving"));
            assertThat(money(total, "slippage")).isPositive().isEqualByComparingTo(paid.subtract(atBest));
            assertThat(report.path("rows")
                            .valueStream()
                            .map(row -> row.path("venue").asText() + " " + row.path("filled")))
                    .containsExactly("alder 60", "birch 40", "cedar 0");

            List<String> paged = new ArrayList<>();
            for (String cursor = ""; cursor != null; ) {
                JsonNode page = read(router, "orders?from=2020-01-01T00:00:00Z&limit=1&cursor=" + cursor);
                paged.addAll(page.findValuesAsText("orderId"));
                cursor = page.path("nextCursor").textValue();
            }
            assertThat(paged).containsExactly(id(open), id(missed), id(busted), id(split));
        }
        assertThat(terminal.ok("admin execution --by trader --to "
                        + busted.path("createdAt").asText()))
                .containsPattern("T0 +1 +100 +100")
                .doesNotContain("T1");
    }

    private void assertFound(String command, JsonNode... orders) throws Exception {
        assertThat(terminal.json(command).findValuesAsText("orderId"))
                .as(command)
                .isEqualTo(Stream.of(orders).map(OversightTest::id).toList());
    }

    private static JsonNode read(int router, String path) {
        return CLUSTER.call(router, "GET", "/v1/admin/" + path, CLUSTER.info().operatorKey(), null);
    }

    private static String id(JsonNode order) {
        return order.path("orderId").asText();
    }

    private static BigDecimal money(JsonNode from, String name) {
        return new BigDecimal(from.path(name).asText());
    }
}
