package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Closes a position on every venue. It needs no id, since a second run can only close what the first has left. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
@Command(
        name = "close",
        description = "Close a position on every venue where it is held. It exits with 1 if some is left.")
public final class CloseCommand extends OrderCommands.Waiting {
    /** About how many orders close opposite parts. */
    private static final int TURNS = 10;

    @Parameters(index = "0", paramLabel = "CONTRACT", description = "Its name.")
    String contract;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "LIMIT",
            description =
                    "The worst price of YES, net of fees. Default: as far as the limit on distance allows, or with none, 0.10 past the best price where the position is held.")
    @Nullable
    String limit;

    @Option(
            names = "--trader",
            description = "For an operator: close this trader's position, even under the trader's kill switch.")
    @Nullable
    String trader;

    @Option(names = "--account", description = "The customer whose position it is. A broker's close needs it.")
    @Nullable
    String account;

    @Override
    protected boolean needsOperator() {
        return trader != null;
    }

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Refusal.require(!contract.isEmpty() && !"".equals(trader), "a name is empty");
        TradersLimits limits = new TradersLimits(api, trader);
        Refusal.require(
                account != null || !limits.isBroker(),
                "a broker's positions are its customers', so name one with --account");
        Map<String, BigDecimal> parts = parts(api);
        if (parts.isEmpty()) {
            err().println("crossvenue: nothing is held in " + contract);
        }
        // Opposite parts take turns, and each turn depends on what the last one filled.
        noWait &= !areOpposite(parts);
        Orders orders = new Orders(api);
        unwind(new CloseLeg(orders, false, parts, limits, limit), new CloseLeg(orders, true, parts, limits, limit));
        Map<String, BigDecimal> left = noWait ? Map.of() : parts(api);
        if (!left.isEmpty()) {
            err().println(left.entrySet().stream()
                    .map(part -> part.getValue().toPlainString() + " on " + part.getKey())
                    .collect(Collectors.joining(", ", "crossvenue: still held: ", ". " + advice(left))));
            failAfterwards();
        }
    }

    /**
     * The side that reduces the net position goes next, so opposite parts take turns. Either may fail at any time, so
     * neither goes far past flat. Once one has stopped, the other goes only as far as flat, unless the user has given a price.
     */
    private void unwind(CloseLeg sales, CloseLeg purchases) throws IOException, InterruptedException {
        long pastFlat = (Math.min(sales.left(), purchases.left()) + TURNS - 1) / TURNS;
        while (sales.canGoOn() || purchases.canGoOn()) {
            boolean sells = sales.canGoOn() && (sales.left() >= purchases.left() || !purchases.canGoOn());
            CloseLeg next = sells ? sales : purchases;
            CloseLeg other = sells ? purchases : sales;
            long most = limit != null
                    ? next.left()
                    : Math.min(
                            next.left(),
                            next.left() - other.left() + (other.canGoOn() ? Math.max(pastFlat, next.sizeMin()) : 0));
            if (most <= 0) {
                return;
            }
            next.trade(most);
        }
    }

    static boolean areOpposite(Map<String, BigDecimal> parts) {
        return parts.values().stream().map(BigDecimal::signum).distinct().count() > 1;
    }

    private String advice(Map<String, BigDecimal> left) {
        String withPrice = "see 'book %s', and give a price: close %<s LIMIT%s"
                .formatted(
                        contract,
                        (trader == null ? "" : " --trader " + trader)
                                + (account == null ? "" : " --account " + account));
        return areOpposite(left)
                ? "Run this again once both parts can trade, and no open order would close them. To close one part alone, "
                        + withPrice
                : "To close that, " + withPrice;
    }

    private final class Orders implements CloseLeg.Orders {
        private final ApiClient api;

        Orders(ApiClient api) {
            this.api = api;
        }

        @Override
        public Map<String, BigDecimal> parts() throws IOException, InterruptedException {
            return CloseCommand.this.parts(api);
        }

        @Override
        public JsonNode book() throws IOException, InterruptedException {
            return api.get("/v1/books/" + ApiClient.escape(contract));
        }

        @Override
        public JsonNode submit(boolean buys, long size, String price, @Nullable String venue)
                throws IOException, InterruptedException {
            ObjectNode order = body().put("clientOrderId", OrderCommands.freshId())
                    .put("contract", contract)
                    .put("side", buys ? "buy" : "sell")
                    .put("size", size)
                    .put("limit", price)
                    .put("timeInForce", "ioc")
                    .put("reduceOnly", true)
                    .put("account", account)
                    .put("enterBy", api.now().plus(OrderCommands.ENTER_WITHIN).toString());
            if (venue != null) {
                order.putArray("venues").add(venue);
            }
            String path =
                    trader == null ? OrderCommands.ORDERS : "/v1/admin/traders/" + ApiClient.escape(trader) + "/orders";
            return api.call("POST", path, order);
        }

        @Override
        public BigDecimal filled(JsonNode saved) throws InterruptedException {
            return follow(api, saved, OrderCommands::isFinal)
                    .path(noWait ? "size" : "filled")
                    .decimalValue();
        }

        @Override
        public void fail(String why) {
            err().println("crossvenue: " + why);
            failAfterwards();
        }
    }

    /** What is held on each venue that has any. */
    private Map<String, BigDecimal> parts(ApiClient api) throws IOException, InterruptedException {
        String path =
                trader == null ? "/v1/positions?" : "/v1/admin/positions?trader=" + ApiClient.escape(trader) + "&";
        JsonNode position = api.get(
                        path + "contract=" + ApiClient.escape(contract) + ApiClient.andIfGiven("account", account))
                .at("/positions/0");
        if (position.has("carried")) {
            throw new IllegalStateException(
                    "the position is from before the upgrade, and has no venue until an operator gives it one with 'admin adjust --carried'");
        }
        return position.path("byVenue")
                .propertyStream()
                .filter(part -> part.getValue().decimalValue().signum() != 0)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, part -> part.getValue().decimalValue()));
    }
}
