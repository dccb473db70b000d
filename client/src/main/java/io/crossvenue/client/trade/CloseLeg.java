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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Closes a position's parts on one side. All its orders have the first one's price, or together they could go further than the
 * limit on distance allows. The net position goes first, at the best prices. Each order beyond it names one venue, as
 * the router requires.
 */
final class CloseLeg {
    /** How many prices it tries while the market moves away between its look at the book and its order. */
    private static final int PRICES_MAX = 5;

    private final Orders orders;
    private final boolean buys;
    private final Set<String> venues;

    /** The venues where a part has failed to close. */
    private final Set<String> failed = new HashSet<>();

    private final BoldestLimit boldest;
    private final long sizeMin;
    private @Nullable String price;
    private long sizeMax;
    private long left;
    private boolean stopped;

    /** How much of {@link #left} no part on the other side offsets. */
    private long net;

    interface Orders {
        JsonNode book() throws IOException, InterruptedException;

        Map<String, BigDecimal> parts() throws IOException, InterruptedException;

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
        left = whole(venues.stream().map(parts::get).map(BigDecimal::abs).reduce(BigDecimal.ZERO, BigDecimal::add));
        BigDecimal all = parts.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal held = buys ? all.negate() : all;
        // Beside opposite parts, this side's venues may be unable to trade the net position's fraction.
        net = CloseCommand.areOpposite(parts) ? held.longValue() : whole(held);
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
        Map<String, BigDecimal> parts = net > 0 ? Map.of() : orders.parts();
        String venue = net > 0 ? null : bestPart(parts);
        if (net <= 0 && venue == null) {
            stopped = true;
            return;
        }
        long held = venue == null
                ? net
                : whole(parts.getOrDefault(venue, BigDecimal.ZERO).abs());
        long size = Math.min(Math.min(most, sizeMax), held);
        JsonNode saved;
        try {
            saved = price == null ? submitAtMarket(size, venue) : orders.submit(buys, size, price, venue);
        } catch (Refused refused) {
            if (venue != null && refused.is(RefusalCode.NOTHING_TO_CLOSE)) {
                orders.fail(String.valueOf(refused.getMessage()));
                failed.add(venue);
                return;
            }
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
            net -= filled;
            stopped = filled < size;
        } else if (filled < size) {
            failed.add(venue);
            stopped = failed.containsAll(venues);
        }
        price = saved.path("limit").asText();
    }

    /** The venue with the best price, among those that still hold a part on this side. */
    private @Nullable String bestPart(Map<String, BigDecimal> parts) throws IOException, InterruptedException {
        List<String> open = venues.stream()
                .filter(venue -> !failed.contains(venue)
                        && parts.getOrDefault(venue, BigDecimal.ZERO).signum() == (buys ? -1 : 1))
                .sorted()
                .toList();
        Stream<JsonNode> levels =
                open.size() > 1 ? orders.book().path(buys ? "asks" : "bids").valueStream() : Stream.empty();
        return Stream.concat(levels.map(level -> level.path("venue").asText()), open.stream())
                .filter(open::contains)
                .findFirst()
                .orElse(null);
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
