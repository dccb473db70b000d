package io.crossvenue.labcli.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.config.Keys;
import io.crossvenue.labcli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
@Tag("slow")
class AuditTrailTest {
    private static final String UNUSED_KEY = "q8ZfK2mXw7Lp4vT9'cB1nY6hJ3dS5gA0e,RuIoK2mXw7Lp4vT9cB1nY6hJ3dS5gA0eRuIo";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void changesAndRefusalsOverHttpAndFixAreKeptWithoutKeysAndAKillIsAGap() throws Exception {
        String operator = CLUSTER.info().operatorKey();
        Map<String, Object> order = Map.of(
                "clientOrderId",
                "web",
                "contract",
                "C0",
                "side",
                "buy",
                "size",
                5,
                "limit",
                "0.2",
                "timeInForce",
                "gtc",
                "account",
                CLUSTER.key(0));
        String id = CLUSTER.call(0, "POST", "/v1/orders", CLUSTER.key(0), order)
                .path("orderId")
                .asText();
        CLUSTER.call(0, "GET", "/v1/orders/" + id, CLUSTER.key(0), null);
        CLUSTER.call(0, "POST", "/v1/batch", CLUSTER.key(0), Map.of("cancel", List.of(Map.of("orderId", "none"))));
        String issued = CLUSTER.call(0, "POST", "/v1/admin/traders/T1/keys", operator, Map.of())
                .path("key")
                .asText();
        assertThatThrownBy(() -> CLUSTER.call(0, "DELETE", "/v1/orders", "a-wrong-key-of-some-length", null))
                .hasMessageContaining("401");
        CLUSTER.call(0, "POST", "/v1/admin/traders/T1/keys", operator, Map.of("keyHash", Keys.hash(UNUSED_KEY)));
        int port = CLUSTER.info().routers().get(0).fixPort();
        try (QuickFixClient engine = new QuickFixClient("T1", issued, port, port, "")) {
            engine.send("35=D|11=typo|55=CO|54=1|38=5|40=2|44=0.2|59=1|60=20270101-00:00:00");
            awaitLine("fix-answer", "11=typo", "39=8");
            // A reject quotes these: the first up to its comma, and the second as far as its Text has room.
            String terms = "|54=1|38=5|40=2|44=0.2|59=1|60=20270101-00:00:00";
            engine.send("35=D|11=split|55=C0|100=" + UNUSED_KEY + terms);
            engine.send("35=D|11=cut|55=" + "x ".repeat(90) + UNUSED_KEY + terms);
            awaitLine("fix-answer", "11=split", "unknown venue");
            awaitLine("fix-answer", "11=cut", "unknown contract");
        }

        awaitLine(
                "\"trader\":\"T0\"",
                "keyId",
                "127.0.0.1:",
                "POST /v1/orders",
                "web",
                "\"status\":201",
                id,
                "working",
                "version");
        awaitLine("POST /v1/batch", "not-found");
        awaitLine("DELETE /v1/orders", "\"status\":401", "bad-key");
        awaitLine("/T1/keys", "\"status\":201");
        awaitLine("fix-request", "\"trader\":\"T1\"", "127.0.0.1:", "35=D", "55=CO");
        assertThat(String.join("", lines()))
                .doesNotContain(issued, operator, CLUSTER.key(0), "a-wrong-key", "K2mX", "GET ", "\"gap\"");

        CLUSTER.kill(0);
        CLUSTER.restart(0);
        awaitLine("\"gap\"");
    }

    @Test
    void anAccountThatLooksLikeJsonStaysText() throws Exception {
        String account = "é\\\"},\"trader\":\"T9";
        Map<String, Object> order = new HashMap<>(Map.of("clientOrderId", "odd-name", "account", account));
        order.putAll(Map.of("contract", "C0", "side", "buy", "size", 5, "limit", "0.2", "timeInForce", "ioc"));

        CLUSTER.call(0, "POST", "/v1/orders", CLUSTER.key(2), order);

        awaitLine("odd-name", "\"status\":201");
        String kept = lines().stream()
                .filter(line -> line.contains("odd-name"))
                .findFirst()
                .orElseThrow();
        ObjectMapper json = new ObjectMapper();
        JsonNode entry = json.readTree(kept);
        assertThat(entry.path("trader").asText()).isEqualTo("T2");
        assertThat(json.readTree(entry.path("terms").asText()).path("account").asText())
                .isEqualTo(account);
    }

    private static void awaitLine(String... parts) throws Exception {
        while (lines().stream().noneMatch(line -> Stream.of(parts).allMatch(line::contains))) {
            Thread.sleep(20);
        }
    }

    private static List<String> lines() throws IOException {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> files =
                Files.list(Path.of(CLUSTER.info().routers().get(0).dataDir(), "audit"))) {
            for (Path file : files.toList()) {
                lines.addAll(Files.readAllLines(file));
            }
        }
        return lines;
    }
}
