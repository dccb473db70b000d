package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sending, cancelling and amending an order. Each waits a little for the result, and prints the order. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class OrderCommands {
    private static final Duration WAIT = Duration.ofSeconds(10);

    /** Shorter than the time for which the client repeats a call, so that its last attempts get a final answer. */
    private static final Duration ENTER_WITHIN = Duration.ofSeconds(10);

    private static final long POLL_MILLIS = 50;

    private OrderCommands() {}

    /** Buys. */
    @Command(name = "buy", description = "Buy, at the best prices across the venues.")
    public static final class Buy extends Submit {}

    /** Sells. */
    @Command(name = "sell", description = "Sell, at the best prices across the venues.")
    public static final class Sell extends Submit {}

    /** Cancels. */
    @Command(name = "cancel", description = "Cancel an order. It may still fill.")
    public static final class Cancel extends Waiting {
        @Parameters(
                paramLabel = "ORDER",
                description = "Its id, or one of its children's. The whole order is cancelled.")
        String orderId;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            follow(api, api.call("DELETE", pathOfOrderOrChild(orderId), null), OrderCommands::isFinal);
        }
    }

    /** Amends. */
    @Command(name = "amend", description = "Change an order's size or limit.")
    public static final class Amend extends Waiting {
        @Parameters(paramLabel = "ORDER", description = "Its orderId.")
        String orderId;

        @Option(names = "--size", description = "The new total, including what has filled.")
        @Nullable
        Long size;

        @Option(names = "--limit", description = "The new limit.")
        @Nullable
        String limit;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            JsonNode amendment =
                    body().put("amendId", freshId()).put("size", size).put("limit", limit);
            follow(api, api.call("PATCH", path(orderId), amendment), order -> isFinal(order) || !order.has("amending"));
        }
    }

    abstract static class Submit extends Waiting {
        @Mixin
        OrderArguments arguments;

        @Option(
                names = "--tif",
                paramLabel = "ioc|gtc|gtd",
                description = "How long it works. Default: ioc, or gtd with --expire-at.")
        @Nullable
        String timeInForce;

        @Option(names = "--expire-at", paramLabel = "TIME", description = "RFC 3339.")
        @Nullable
        String expireAt;

        @Option(
                names = "--id",
                description =
                        "Your own id for it. Repeating a command with the same id never trades twice. Default: random.")
        @Nullable
        String givenId;

        @Option(
                names = "--enter-by",
                paramLabel = "TIME",
                description = "RFC 3339. After it the order is not entered. Default: in 10 s, or never with --id.")
        @Nullable
        String givenEnterBy;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            String lifetime = Objects.requireNonNullElse(timeInForce, expireAt == null ? "ioc" : "gtd");
            String id = Objects.requireNonNullElseGet(givenId, OrderCommands::freshId);
            // A command that is run again with its --id must send the same terms, so it gets no deadline of its own.
            String enterBy = givenEnterBy != null || givenId != null ? givenEnterBy : defaultEnterBy(api);
            JsonNode order;
            try {
                order = api.call(
                        "POST",
                        "/v1/orders",
                        arguments
                                .body(name())
                                .put("clientOrderId", id)
                                .put("timeInForce", lifetime)
                                .put("expireAt", expireAt)
                                .put("enterBy", enterBy));
            } catch (IOException e) {
                throw new IOException(
                        e.getMessage() + ". To repeat it safely, add --id " + id
                                + (enterBy == null ? "" : " --enter-by " + enterBy),
                        e);
            }
            follow(api, order, state -> isFinal(state) || !lifetime.equals("ioc"));
        }

        /** By the routers' clock, since this machine's may be wrong. */
        private static String defaultEnterBy(ApiClient api) throws IOException, InterruptedException {
            return Instant.parse(api.get("/v1/status").path("time").asText())
                    .plus(ENTER_WITHIN)
                    .toString();
        }
    }

    abstract static class Waiting extends ApiCommand {
        @Option(
                names = "--no-wait",
                description = "Return once the request is saved, without waiting up to 10 s for its result.")
        boolean noWait;

        /** The request is saved by now, so losing the cluster must not look like a refusal. */
        final void follow(ApiClient api, JsonNode saved, Predicate<JsonNode> done) throws InterruptedException {
            long deadlineNs = System.nanoTime() + WAIT.toNanos();
            JsonNode order = saved;
            try {
                while (!noWait && !done.test(order) && System.nanoTime() - deadlineNs < 0) {
                    Thread.sleep(POLL_MILLIS);
                    order = api.get(path(saved.path("orderId").asText()));
                }
            } catch (IOException | IllegalStateException e) {
                err().println("crossvenue: the request is saved, but its result is not known yet: " + e.getMessage());
            }
            show(order, OrderView::print);
        }
    }

    static String pathOfOrderOrChild(String id) {
        return path(OrderIds.placeOf(id) == 0 ? id : OrderIds.parentOf(id));
    }

    static String path(String orderId) {
        return "/v1/orders/" + ApiClient.escape(orderId);
    }

    private static boolean isFinal(JsonNode order) {
        return Words.choice("status", order.path("status").asText(), Status.class)
                .isFinal();
    }

    static String freshId() {
        return Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), Character.MAX_RADIX);
    }
}
