package io.crossvenue.labcli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.client.ClientRecord;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The demo's one order: a real buy over HTTP in the moving market, which is audited with all the others. */
final class DemoOrder {
    private static final int SIZE = 5_000;
    private static final int CONTRACTS_TRIED = 10;
    private static final BigDecimal REACH = new BigDecimal("0.08");
    private static final BigDecimal LIMIT_MAX = new BigDecimal("0.99");
    private static final long POLL_NS = 20_000_000;
    private static final int POLLS_MAX = 1_500;
    private static final int BAR_WIDTH = 40;

    private final LocalCluster cluster;
    private final ClusterInfo info;
    private final List<String> recordLines = new ArrayList<>();
    private final JsonNode explanation;

    /** Returns once it has ended. */
    DemoOrder(LocalCluster cluster) {
        this.cluster = cluster;
        info = cluster.info();
        ObjectNode terms = IntStream.range(0, CONTRACTS_TRIED)
                .mapToObj(contract -> termsFor(Scenario.contractName(contract)))
                .map(tried -> new Tried(
                        tried,
                        call("POST", "/v1/quotes", tried).path("children").size()))
                .max(Comparator.comparingInt(Tried::venues))
                .orElseThrow()
                .terms();
        String key = ClientRecord.keyOf(
                info.traders().get(0).name(),
                terms.path("contract").asText(),
                terms.path("clientOrderId").asText());
        record("submit", terms.deepCopy().put("key", key).put("timed", false));
        JsonNode order = call("POST", "/v1/orders", terms);
        String path = "/v1/orders/" + order.path("orderId").asText();
        record("ack", order.<ObjectNode>deepCopy().retain("orderId").put("key", key));
        for (int polls = 0; polls < POLLS_MAX && !order.path("status").asText().matches("filled|cancelled"); polls++) {
            LockSupport.parkNanos(POLL_NS);
            order = call("GET", path, null);
        }
        record("report", order.<ObjectNode>deepCopy().retain("orderId", "status", "filled"));
        explanation = call("GET", path + "/explanation", null);
    }

    void print(PrintWriter out) {
        JsonNode order = explanation.path("order");
        out.printf(
                "  Buy %,d of %s now, at no more than $%s each with fees.%n%n",
                SIZE, order.path("contract").asText(), order.path("limit").asText());
        out.printf("  %-9s %6s %9s %9s %10s%n", "venue", "filled", "price", "fees", "net price");
        List<JsonNode> fills = order.path("fills").valueStream().toList();
        fills.stream().collect(Collectors.groupingBy(fill -> fill.path("venue").asText())).entrySet().stream()
                .map(venue -> Part.of(venue.getKey(), venue.getValue()))
                .sorted(Comparator.comparing(Part::netPrice))
                .forEach(part ->
                        out.println(part + "  " + "#".repeat((int) (part.size.longValue() * BAR_WIDTH / SIZE) + 1)));
        if (fills.isEmpty()) {
            out.println("  Nothing filled.");
            return;
        }
        out.printf("%s%n%n", Part.of("all", fills));
        JsonNode single = explanation.path("bestSingleVenue");
        out.printf(
                "  The best single venue, %s, could have filled %s. On that size, splitting saved $%,.2f.%n",
                single.path("venue").asText(), contracts(dollars(single, "size")), dollars(explanation, "saving"));
    }

    /** Without these lines the audit would find children that no trader had asked for. */
    void addTo(Path runFolder) throws IOException {
        Files.write(runFolder.resolve(Audit.CLIENT_RECORD), recordLines, StandardOpenOption.APPEND);
    }

    private ObjectNode termsFor(String contract) {
        JsonNode best = call("GET", "/v1/books/" + contract, null).path("asks").path(0);
        BigDecimal limit = dollars(best, "netPrice").add(REACH).min(LIMIT_MAX).setScale(2, RoundingMode.UP);
        return JsonNodeFactory.instance
                .objectNode()
                .put("clientOrderId", "demo")
                .put("contract", contract)
                .put("side", "buy")
                .put("size", SIZE)
                .put("limit", limit.toPlainString())
                .put("timeInForce", "ioc");
    }

    private JsonNode call(String method, String path, @Nullable JsonNode body) {
        return cluster.calls()
                .call(
                        method,
                        info.routers().get(0).http() + path,
                        info.traders().get(0).key(),
                        body);
    }

    private void record(String event, ObjectNode line) {
        long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        recordLines.add(line.put("t", now).put("event", event).toString());
    }

    private static BigDecimal dollars(JsonNode json, String key) {
        return new BigDecimal(json.path(key).asText("0"));
    }

    private static String contracts(BigDecimal size) {
        return (size.scale() > 0 ? "%,.2f" : "%,.0f").formatted(size);
    }

    private record Tried(ObjectNode terms, int venues) {}

    /** Some fills, added up. */
    private record Part(String name, BigDecimal size, BigDecimal paid, BigDecimal fees) {
        static Part of(String name, List<JsonNode> fills) {
            BigDecimal size = BigDecimal.ZERO;
            BigDecimal paid = BigDecimal.ZERO;
            BigDecimal fees = BigDecimal.ZERO;
            for (JsonNode fill : fills) {
                size = size.add(dollars(fill, "size"));
                paid = paid.add(dollars(fill, "price").multiply(dollars(fill, "size")));
                fees = fees.add(dollars(fill, "fee"));
            }
            return new Part(name, size, paid, fees);
        }

        BigDecimal netPrice() {
            return each(paid.add(fees));
        }

        private BigDecimal each(BigDecimal total) {
            return total.divide(size, 4, RoundingMode.HALF_EVEN);
        }

        @Override
        public String toString() {
            return "  %-9s %6s %9s %9s %10s"
                    .formatted(name, contracts(size), "$" + each(paid), "$%,.2f".formatted(fees), "$" + netPrice());
        }
    }
}
