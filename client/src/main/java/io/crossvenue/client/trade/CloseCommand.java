package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Terms;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
    /** How many prices it tries while the market moves away between its look at the book and its order. */
    private static final int PRICES_MAX = 5;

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

    @Override
    protected boolean needsOperator() {
        return trader != null;
    }

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Refusal.require(!contract.isEmpty() && !"".equals(trader), "a name is empty");
        Map<String, BigDecimal> parts = parts(api);
        if (parts.isEmpty()) {
            err().println("crossvenue: nothing is held in " + contract);
        }
        close(api, false, parts);
        close(api, true, parts);
        Map<String, BigDecimal> left = noWait ? Map.of() : parts(api);
        if (!left.isEmpty()) {
            err().println(left.entrySet().stream()
                    .map(part -> part.getValue().toPlainString() + " on " + part.getKey())
                    .collect(Collectors.joining(", ", "crossvenue: still held: ", ". " + advice())));
            failAfterwards();
        }
    }

    /**
     * Closes the parts on one side, in as many orders as the limit on size calls for. All have the first one's price, or
     * together they could go further than the limit on distance allows.
     */
    private void close(ApiClient api, boolean buys, Map<String, BigDecimal> parts)
            throws IOException, InterruptedException {
        Set<String> venues = parts.keySet().stream()
                .filter(venue ->
                        buys == (parts.getOrDefault(venue, BigDecimal.ZERO).signum() < 0))
                .collect(Collectors.toSet());
        long left = venues.stream()
                .map(parts::get)
                .map(BigDecimal::abs)
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .setScale(0, RoundingMode.CEILING)
                .longValueExact();
        if (left == 0) {
            return;
        }
        TradersLimits limits = new TradersLimits(api, trader);
        long allowed = limits.get("orderSize").longValue();
        long sizeMax = Math.min(allowed == 0 ? left : allowed, Sizes.whole(Terms.SIZE_MAX));
        BoldestLimit boldest = new BoldestLimit(api, contract, venues, limits.get("distance"));
        String price = limit;
        for (; left > 0; left -= sizeMax) {
            long size = Math.min(left, sizeMax);
            JsonNode saved = price == null ? submitAtMarket(api, buys, size, boldest) : submit(api, buys, size, price);
            if (saved == null) {
                err().println("crossvenue: there is no price at which to " + (buys ? "buy" : "sell") + " on "
                        + String.join(" or ", venues));
                failAfterwards();
                return;
            }
            JsonNode order = follow(api, saved, OrderCommands::isFinal);
            if (!noWait && order.path("filled").longValue() < size) {
                return;
            }
            price = order.path("limit").asText();
        }
    }

    /** Null if there is no price. */
    private @Nullable JsonNode submitAtMarket(ApiClient api, boolean buys, long size, BoldestLimit boldest)
            throws IOException, InterruptedException {
        Optional<String> price = boldest.of(buys);
        for (int tried = 1; price.isPresent(); tried++) {
            try {
                return submit(api, buys, size, price.get());
            } catch (IllegalStateException refused) {
                Optional<String> next = boldest.of(buys);
                if (next.equals(price) || tried == PRICES_MAX) {
                    throw refused;
                }
                price = next;
            }
        }
        return null;
    }

    private String advice() {
        return "To close that, see 'book %s', and give a price: close %<s LIMIT%s"
                .formatted(contract, trader == null ? "" : " --trader " + trader);
    }

    private JsonNode submit(ApiClient api, boolean buys, long size, String price)
            throws IOException, InterruptedException {
        JsonNode order = body().put("clientOrderId", OrderCommands.freshId())
                .put("contract", contract)
                .put("side", buys ? "buy" : "sell")
                .put("size", size)
                .put("limit", price)
                .put("timeInForce", "ioc")
                .put("reduceOnly", true)
                .put("enterBy", api.now().plus(OrderCommands.ENTER_WITHIN).toString());
        String path =
                trader == null ? OrderCommands.ORDERS : "/v1/admin/traders/" + ApiClient.escape(trader) + "/orders";
        return api.call("POST", path, order);
    }

    /** What is held on each venue that has any. */
    private Map<String, BigDecimal> parts(ApiClient api) throws IOException, InterruptedException {
        String path =
                trader == null ? "/v1/positions?" : "/v1/admin/positions?trader=" + ApiClient.escape(trader) + "&";
        JsonNode position =
                api.get(path + "contract=" + ApiClient.escape(contract)).at("/positions/0");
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
