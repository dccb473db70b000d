package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.Refused;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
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
        TradersLimits limits = new TradersLimits(api, trader);
        unwind(new Leg(api, false, parts, limits), new Leg(api, true, parts, limits));
        Map<String, BigDecimal> left = noWait ? Map.of() : parts(api);
        if (!left.isEmpty()) {
            err().println(left.entrySet().stream()
                    .map(part -> part.getValue().toPlainString() + " on " + part.getKey())
                    .collect(Collectors.joining(", ", "crossvenue: still held: ", ". " + advice())));
            failAfterwards();
        }
    }

    /**
     * The side that reduces the net position goes next, so opposite parts take turns. Either may fail at any time, so
     * neither goes far past flat. Once one has stopped, the other goes only as far as flat, unless the user has given a price.
     */
    private void unwind(Leg sales, Leg purchases) throws IOException, InterruptedException {
        long pastFlat = (Math.min(sales.left, purchases.left) + TURNS - 1) / TURNS;
        while (sales.canGoOn() || purchases.canGoOn()) {
            boolean sells = sales.canGoOn() && (sales.left >= purchases.left || !purchases.canGoOn());
            Leg next = sells ? sales : purchases;
            Leg other = sells ? purchases : sales;
            long most = limit != null
                    ? next.left
                    : Math.min(
                            next.left,
                            next.left - other.left + (other.canGoOn() ? Math.max(pastFlat, next.sizeMin) : 0));
            if (most <= 0) {
                return;
            }
            next.trade(most);
        }
    }

    /**
     * The parts on one side. All their orders have the first one's price, or together they could go further than the limit
     * on distance allows.
     */
    private final class Leg {
        private final ApiClient api;
        private final boolean buys;
        private final Set<String> venues;
        private final BoldestLimit boldest;
        private @Nullable String price = limit;
        private final long sizeMin;
        private long sizeMax;
        private long left;
        private boolean stopped;

        Leg(ApiClient api, boolean buys, Map<String, BigDecimal> parts, TradersLimits limits)
                throws IOException, InterruptedException {
            this.api = api;
            this.buys = buys;
            venues = parts.entrySet().stream()
                    .filter(part -> buys == (part.getValue().signum() < 0))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
            left = whole(venues.stream().map(parts::get).map(BigDecimal::abs).reduce(BigDecimal.ZERO, BigDecimal::add));
            long allowed = limits.get("orderSize").longValue();
            sizeMax = Math.min(allowed == 0 ? left : allowed, Sizes.whole(Terms.SIZE_MAX));
            sizeMin = left == 0
                    ? 0
                    : api.get("/v1/books/" + ApiClient.escape(contract))
                            .path("listings")
                            .valueStream()
                            .mapToLong(listing -> whole(listing.path("minSize").decimalValue()))
                            .max()
                            .orElse(0);
            boldest = new BoldestLimit(api, contract, venues, limits.get("distance"));
            if (left > 0 && price == null && boldest.of(buys).isEmpty()) {
                stopWithoutPrice();
            }
        }

        boolean canGoOn() {
            return left > 0 && !stopped;
        }

        /** Sends one order. If a position limit refuses it, the next is half as large. */
        void trade(long most) throws IOException, InterruptedException {
            long size = Math.min(left - most < sizeMin ? left : most, sizeMax);
            JsonNode saved;
            try {
                saved = price == null ? submitAtMarket(api, buys, size, boldest) : submit(api, buys, size, price);
            } catch (Refused refused) {
                sizeMax = size / 2;
                if (sizeMax > 0
                        && (refused.is(RefusalCode.POSITION_LIMIT) || refused.is(RefusalCode.DESK_POSITION_LIMIT))) {
                    return;
                }
                stop(String.valueOf(refused.getMessage()));
                return;
            }
            if (saved == null) {
                stopWithoutPrice();
                return;
            }
            JsonNode order = follow(api, saved, OrderCommands::isFinal);
            long filled = noWait ? size : whole(order.path("filled").decimalValue());
            left -= filled;
            stopped = filled < size;
            price = order.path("limit").asText();
        }

        private void stopWithoutPrice() {
            stop("there is no price at which to " + (buys ? "buy" : "sell") + " on " + String.join(" or ", venues));
        }

        private void stop(String why) {
            err().println("crossvenue: " + why);
            failAfterwards();
            stopped = true;
        }
    }

    private static long whole(BigDecimal size) {
        return size.setScale(0, RoundingMode.CEILING).longValueExact();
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
