package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.crossvenue.client.Refused;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Terms;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Closes a position's parts on one side. All its orders have the first one's price, or together they could go further than the
 * limit on distance allows. Beside opposite parts, each order names one venue, since no other close may pass the net position.
 */
final class CloseLeg {
    /** How many prices it tries while the market moves away between its look at the book and its order. */
    private static final int PRICES_MAX = 5;

    private final Orders orders;
    private final boolean buys;
    private final Set<String> venues;

    /** Beside opposite parts: what is left on each venue that has not failed to close. Otherwise empty. */
    private final NavigableMap<String, Long> named = new TreeMap<>();

    private final BoldestLimit boldest;
    private final long sizeMin;
    private @Nullable String price;
    private long sizeMax;
    private long left;
    private boolean stopped;

    interface Orders {
        JsonNode book() throws IOException, InterruptedException;

        JsonNode submit(boolean buys, long size, String price, @Nullable String venue)
                throws IOException, InterruptedException;

        BigDecimal filled(JsonNode saved) throws InterruptedException;

        void fail(String why);
    }

    /** @param limit null to go by the market */
    CloseLeg(Orders orders, boolean buys, Map<String, BigDecimal> parts, TradersLimits limits, @Nullable String limit)
            throws IOException, InterruptedException {
        this.orders = orders;
        this.buys = buys;
        price = limit;
        venues = parts.entrySet().stream()
                .filter(part -> buys == (part.getValue().signum() < 0))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        if (CloseCommand.areOpposite(parts)) {
            venues.forEach(venue -> named.put(
                    venue, whole(parts.getOrDefault(venue, BigDecimal.ZERO).abs())));
        }
        left = whole(venues.stream().map(parts::get).map(BigDecimal::abs).reduce(BigDecimal.ZERO, BigDecimal::add));
        long allowed = limits.get("orderSize").longValue();
        sizeMax = Math.min(allowed == 0 ? left : allowed, Sizes.whole(Terms.SIZE_MAX));
        JsonNode book = left == 0 ? MissingNode.getInstance() : orders.book();
        sizeMin = book.path("listings")
                .valueStream()
                .filter(listing -> venues.contains(listing.path("venue").asText()))
                .mapToLong(listing -> whole(listing.path("minSize").decimalValue()))
                .max()
                .orElse(0);
        boldest = new BoldestLimit(buys, venues, limits.get("distance"));
        if (left > 0 && price == null && boldest.in(book).isEmpty()) {
            stopWithoutPrice();
        }
    }

    long left() {
        return left;
    }

    long sizeMin() {
        return sizeMin;
    }

    boolean canGoOn() {
        return left > 0 && !stopped;
    }

    /** Sends one order. If a position limit refuses it, the next is half as large. */
    void trade(long most) throws IOException, InterruptedException {
        Map.Entry<String, Long> part = named.firstEntry();
        String venue = part == null ? null : part.getKey();
        long size = Math.min(Math.min(most, sizeMax), part == null ? most : part.getValue());
        JsonNode saved;
        try {
            saved = price == null ? submitAtMarket(size, venue) : orders.submit(buys, size, price, venue);
        } catch (Refused refused) {
            sizeMax = size / 2;
            if (sizeMax == 0
                    || !(refused.is(RefusalCode.POSITION_LIMIT) || refused.is(RefusalCode.DESK_POSITION_LIMIT))) {
                stop(String.valueOf(refused.getMessage()));
            }
            return;
        }
        if (saved == null) {
            stopWithoutPrice();
            return;
        }
        long filled = whole(orders.filled(saved));
        left -= filled;
        if (venue == null) {
            stopped = filled < size;
        } else {
            named.computeIfPresent(venue, (same, held) -> filled < size || held <= filled ? null : held - filled);
            stopped = named.isEmpty();
        }
        price = saved.path("limit").asText();
    }

    /** Null if there is no price. */
    private @Nullable JsonNode submitAtMarket(long size, @Nullable String venue)
            throws IOException, InterruptedException {
        Optional<String> limit = boldest.in(orders.book());
        for (int tried = 1; limit.isPresent(); tried++) {
            try {
                return orders.submit(buys, size, limit.get(), venue);
            } catch (IllegalStateException refused) {
                Optional<String> next = boldest.in(orders.book());
                if (next.equals(limit) || tried == PRICES_MAX) {
                    throw refused;
                }
                limit = next;
            }
        }
        return null;
    }

    private void stopWithoutPrice() {
        stop("there is no price at which to " + (buys ? "buy" : "sell") + " on " + String.join(" or ", venues));
    }

    private void stop(String why) {
        orders.fail(why);
        stopped = true;
    }

    private static long whole(BigDecimal size) {
        return size.setScale(0, RoundingMode.CEILING).longValueExact();
    }
}
