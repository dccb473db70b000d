package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.client.OutcomeUnknown;
import io.crossvenue.client.TooLate;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Status;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sending, cancelling and amending an order. Each waits a little for the result, and prints the order. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class OrderCommands {
    static final Duration WAIT = Duration.ofSeconds(10);

    /** Shorter than the time for which the client repeats a call, so that its last attempts get a final answer. */
    static final Duration ENTER_WITHIN = Duration.ofSeconds(10);

    static final long POLL_MILLIS = 50;
    static final String ORDERS = "/v1/orders";
    private static final Pattern ID_USED = Pattern.compile("already used by order (\\S+),");

    /** Another run has a deadline of its own, and its submit lapses 30 s after it began. */
    private static final String OTHER_RUNS =
            ". That does not cover another run with this --id that began in the last 30 s, whose order can still enter:"
                    + " after one, wait that long and repeat this command before you send a new order";

    private OrderCommands() {}

    /** Buys. */
    @Command(name = "buy", description = "Buy, at the best prices across the venues.")
    public static final class Buy extends Submit {}

    /** Sells. */
    @Command(name = "sell", description = "Sell, at the best prices across the venues.")
    public static final class Sell extends Submit {}

    /** An operator's cancel. It has no {@code --all}, which would reach only the operator's own orders. */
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
        BigDecimal size;

        @Option(names = "--limit", description = "The new limit.")
        @Nullable
        String limit;

        @Option(
                names = "--id",
                description = "Your own id for this change, which is then never applied twice. Default: random.")
        @Nullable
        String givenId;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            String id = Objects.requireNonNullElseGet(givenId, OrderCommands::freshId);
            JsonNode saved;
            try {
                saved = api.call(
                        "PATCH",
                        path(orderId),
                        body().put("amendId", id).put("size", size).put("limit", limit));
            } catch (OutcomeUnknown e) {
                throw new IOException(e.getMessage() + repeatWith(id), e);
            }
            follow(api, saved, order -> isFinal(order) || !order.has("amending"));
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
                description = "RFC 3339. After it the order is not entered. Default: in 10 s.")
        @Nullable
        String givenEnterBy;

        @Option(names = "--lease", paramLabel = "NAME", description = "Cancel it when this lease lapses; see 'lease'.")
        @Nullable
        String lease;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            String lifetime = Objects.requireNonNullElse(timeInForce, expireAt == null ? "ioc" : "gtd");
            String id = Objects.requireNonNullElseGet(givenId, OrderCommands::freshId);
            ObjectNode terms = arguments
                    .body(name())
                    .put("clientOrderId", id)
                    .put("timeInForce", lifetime)
                    .put("expireAt", expireAt)
                    .put("lease", lease);
            String enterBy = givenEnterBy != null
                    ? givenEnterBy
                    : api.now().plus(ENTER_WITHIN).toString();
            JsonNode order;
            try {
                order = submit(api, terms.put("enterBy", enterBy));
            } catch (IOException e) {
                throw new IOException(e.getMessage() + repeatWith(id) + " --enter-by " + enterBy, e);
            } catch (TooLate e) {
                throw givenId == null ? e : new TooLate(e.getMessage() + OTHER_RUNS);
            }
            follow(api, order, state -> isFinal(state) || !lifetime.equals("ioc"));
        }

        /**
         * Each run has or advises its own deadline, which is one of the terms. So if another run with this id made an order,
         * the submit is repeated with that order's deadline, and the router compares the rest.
         */
        private JsonNode submit(ApiClient api, ObjectNode terms) throws IOException, InterruptedException {
            try {
                return givenId == null ? api.call("POST", ORDERS, terms) : api.submitPerhapsAgain(ORDERS, terms);
            } catch (IllegalStateException refusal) {
                Matcher used = ID_USED.matcher(String.valueOf(refusal.getMessage()));
                if (!used.find()) {
                    throw refusal;
                }
                String earlier = api.get(path(used.group(1))).path("enterBy").textValue();
                return api.submitPerhapsAgain(ORDERS, terms.put("enterBy", earlier));
            }
        }
    }

    abstract static class Waiting extends ApiCommand {
        @Option(
                names = "--no-wait",
                description = "Return once the request is saved, without waiting up to 10 s for its result.")
        boolean noWait;

        /** The request is saved by now, so losing the cluster must not look like a refusal. */
        final JsonNode follow(ApiClient api, JsonNode saved, Predicate<JsonNode> done) throws InterruptedException {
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
            return order;
        }
    }

    static String pathOfOrderOrChild(String id) {
        return path(OrderIds.placeOf(id) == 0 ? id : OrderIds.parentOf(id));
    }

    static String path(String orderId) {
        return ORDERS + "/" + ApiClient.escape(orderId);
    }

    static boolean isFinal(JsonNode order) {
        return Words.choice("status", order.path("status").asText(), Status.class)
                .isFinal();
    }

    static String repeatWith(String id) {
        return ". To repeat it safely, add --id " + id;
    }

    static String freshId() {
        return Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), Character.MAX_RADIX);
    }
}
