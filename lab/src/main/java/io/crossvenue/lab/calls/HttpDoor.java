package io.crossvenue.lab.calls;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.lab.cluster.JsonCalls;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The HTTP API, on a connection that stays open. */
record HttpDoor(JsonCalls calls, String url, String key) implements Door {
    @Override
    public String name() {
        return "HTTP";
    }

    @Override
    public String submit(String clientOrderId) {
        return submit(clientOrderId, CONTRACT);
    }

    String submit(String clientOrderId, String contract) {
        return call("POST", "orders", order(clientOrderId, contract, LIMIT, 20, "gtc"))
                .path("orderId")
                .asText();
    }

    static Map<String, Object> order(
            String clientOrderId, String contract, String limit, int size, String timeInForce) {
        Map<String, Object> order = new HashMap<>(buy(contract, limit));
        order.putAll(Map.of("clientOrderId", clientOrderId, "size", size, "timeInForce", timeInForce));
        return order;
    }

    @Override
    public void amend(String clientOrderId, String orderId) {
        call("PATCH", "orders/" + orderId, Map.of("size", 10));
    }

    @Override
    public void cancel(String clientOrderId, String orderId) {
        call("DELETE", "orders/" + orderId, null);
    }

    @Override
    public Map<String, Runnable> reads() {
        return Map.of(
                "list", () -> call("GET", "orders", null),
                "book", () -> call("GET", "books/" + CONTRACT, null),
                "quote", () -> call("POST", "quotes", buy(CONTRACT, "0.99")));
    }

    private static Map<String, Object> buy(String contract, String limit) {
        return Map.of("contract", contract, "side", "buy", "size", 20, "limit", limit);
    }

    private JsonNode call(String method, String path, @Nullable Object body) {
        return calls.call(method, url + "/v1/" + path, key, body);
    }
}
