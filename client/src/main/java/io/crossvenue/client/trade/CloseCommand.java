package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Terms;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;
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
            description = "The worst price of YES, net of fees. Default: any that the limit on distance allows.")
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
        List<BigDecimal> parts = parts(api);
        if (parts.isEmpty()) {
            err().println("crossvenue: nothing is held in " + contract);
        }
        close(api, false, parts.stream());
        close(api, true, parts.stream().map(BigDecimal::negate));
        if (!noWait && !parts(api).isEmpty()) {
            err().println("crossvenue: some of the position is still held; see 'positions'");
            failAfterwards();
        }
    }

    /**
     * Closes the parts that are above 0, in as many orders as the limit on size calls for. All have the first one's price, or
     * together they could go further than the limit on distance allows.
     */
    private void close(ApiClient api, boolean buys, Stream<BigDecimal> parts) throws IOException, InterruptedException {
        long left = parts.filter(part -> part.signum() > 0)
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .setScale(0, RoundingMode.CEILING)
                .longValueExact();
        if (left == 0) {
            return;
        }
        TradersLimits limits = new TradersLimits(api, trader);
        long allowed = limits.get("orderSize").longValue();
        long sizeMax = Math.min(allowed == 0 ? left : allowed, Sizes.whole(Terms.SIZE_MAX));
        BoldestLimit boldest = new BoldestLimit(api, contract, limits.get("distance"));
        String price = limit;
        for (; left > 0; left -= sizeMax) {
            long size = Math.min(left, sizeMax);
            JsonNode saved = price == null ? submitAtMarket(api, buys, size, boldest) : submit(api, buys, size, price);
            JsonNode order = follow(api, saved, OrderCommands::isFinal);
            if (!noWait && order.path("filled").longValue() < size) {
                return;
            }
            price = order.path("limit").asText();
        }
    }

    private JsonNode submitAtMarket(ApiClient api, boolean buys, long size, BoldestLimit boldest)
            throws IOException, InterruptedException {
        String price = boldest.of(buys);
        for (int tried = 1; ; tried++) {
            try {
                return submit(api, buys, size, price);
            } catch (IllegalStateException refused) {
                String next = boldest.of(buys);
                if (next.equals(price) || tried == PRICES_MAX) {
                    throw refused;
                }
                price = next;
            }
        }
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
    private List<BigDecimal> parts(ApiClient api) throws IOException, InterruptedException {
        String path =
                trader == null ? "/v1/positions?" : "/v1/admin/positions?trader=" + ApiClient.escape(trader) + "&";
        JsonNode position =
                api.get(path + "contract=" + ApiClient.escape(contract)).at("/positions/0");
        if (position.has("carried")) {
            throw new IllegalStateException(
                    "the position is from before the upgrade, and has no venue until an operator gives it one with 'admin adjust --carried'");
        }
        return position.path("byVenue")
                .valueStream()
                .map(JsonNode::decimalValue)
                .filter(part -> part.signum() != 0)
                .toList();
    }
}
