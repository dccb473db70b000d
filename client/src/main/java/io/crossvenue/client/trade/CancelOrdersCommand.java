package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Cancels one order, by either of its ids, or all that match. It waits a little for them to end. */
@Command(name = "cancel", description = "Cancel an order, or all of yours that match. They may still fill.")
public final class CancelOrdersCommand extends OrderCommands.Waiting {
    @Parameters(
            paramLabel = "ORDER",
            arity = "0..1",
            description = "Its id, or one of its children's. The whole order is cancelled.")
    @Nullable
    String orderId;

    @Option(
            names = "--id",
            description = "Your own id for it, with --contract. If no order has it yet, none can for ten minutes.")
    @Nullable
    String clientOrderId;

    @Option(
            names = "--all",
            description = "All your open orders, and any that you have sent and that have yet to enter.")
    boolean all;

    @Option(names = "--contract", description = "With --id, the order's. With --all, only in this one.")
    @Nullable
    String contract;

    @Option(names = "--side", paramLabel = "buy|sell", description = "With --all: only on this side.")
    @Nullable
    String side;

    @Option(names = "--account", paramLabel = "LABEL", description = "With --all: only with this label.")
    @Nullable
    String account;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Refusal.require(
                Stream.of(orderId != null, clientOrderId != null, all)
                                .filter(given -> given)
                                .count()
                        == 1,
                "give exactly one of ORDER, --id and --all");
        Refusal.require(orderId == null || filters().isEmpty(), "ORDER takes no --contract, --side or --account");
        String path = orderId == null ? OrderCommands.ORDERS + query() : OrderCommands.pathOfOrderOrChild(orderId);
        JsonNode saved = api.call("DELETE", path, null);
        if (saved.has("orderId")) {
            follow(api, saved, OrderCommands::isFinal);
        } else if (all) {
            String result = noWait ? "" : awaitEnd(api);
            show(
                    saved,
                    (out, answer) -> out.line(answer, "The cancel of {trader}'s matching orders is saved." + result));
        } else {
            show(
                    saved,
                    (out, answer) -> out.line(
                            answer,
                            "No order in {contract} has the id {clientOrderId}, and none can enter under it until {barredUntil}."));
        }
    }

    /** An empty value is kept, so that the router refuses it. Dropping it would cancel more. */
    private Map<String, String> filters() {
        Map<String, @Nullable String> given = new LinkedHashMap<>();
        given.put("contract", contract);
        given.put("side", side);
        given.put("account", account);
        given.put("clientOrderId", clientOrderId);
        Map<String, String> filters = new LinkedHashMap<>();
        given.forEach((name, value) -> {
            if (value != null) {
                filters.put(name, value);
            }
        });
        return filters;
    }

    private String query() {
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        filters().forEach((name, value) -> query.add(name + "=" + ApiClient.escape(value)));
        return query.toString();
    }

    /** The cancel is saved by now, so losing the cluster must not look like a refusal. */
    private String awaitEnd(ApiClient api) throws InterruptedException {
        long deadlineNs = System.nanoTime() + OrderCommands.WAIT.toNanos();
        try {
            while (anyOpen(api)) {
                if (System.nanoTime() - deadlineNs > 0) {
                    return " Some are still open, or new ones have come; see 'list --open'.";
                }
                Thread.sleep(OrderCommands.POLL_MILLIS);
            }
            return " None is open now.";
        } catch (IOException | IllegalStateException e) {
            err().println("crossvenue: the cancel is saved, but its result is not known yet: " + e.getMessage());
            return "";
        }
    }

    private boolean anyOpen(ApiClient api) throws IOException, InterruptedException {
        Map<String, String> filters = filters();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = api.get(OrderCommands.ORDERS + "?open=true&cursor=" + ApiClient.escape(cursor));
            if (page.path("orders")
                    .valueStream()
                    .anyMatch(order -> filters.entrySet().stream()
                            .allMatch(filter -> filter.getValue()
                                    .equals(order.path(filter.getKey()).asText())))) {
                return true;
            }
            cursor = page.path("nextCursor").textValue();
        }
        return false;
    }
}
