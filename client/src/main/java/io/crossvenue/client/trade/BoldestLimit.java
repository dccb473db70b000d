package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** How far a close goes that was given no limit: as far as its trader's limit on distance allows, or else ten cents. */
final class BoldestLimit {
    private static final BigDecimal DEFAULT_REACH = new BigDecimal("0.10");

    private final boolean buys;
    private final Set<String> heldOn;

    /** 0 if there is none. */
    private final BigDecimal distance;

    BoldestLimit(boolean buys, Set<String> heldOn, BigDecimal distance) {
        this.heldOn = heldOn;
        this.buys = buys;
        this.distance = distance;
    }

    /** As a price of YES. Empty if no venue where it is held has a price that can be traded. */
    Optional<String> in(JsonNode book) {
        boolean limited = distance.signum() != 0;
        JsonNode market = book.path(buys ? "marketToBuy" : "marketToSell");
        BigDecimal reach = limited ? distance : DEFAULT_REACH;
        return bestWhereHeld(book)
                .map(best -> limited && market.isTextual() ? new BigDecimal(market.asText()) : best)
                .map(price -> buys
                        ? price.add(reach).min(BigDecimal.ONE)
                        : price.subtract(reach).max(BigDecimal.ZERO))
                .map(BigDecimal::toPlainString);
    }

    private Optional<BigDecimal> bestWhereHeld(JsonNode book) {
        return others(book.path(buys ? "asks" : "bids")
                        .valueStream()
                        .filter(level -> heldOn.contains(level.path("venue").asText())))
                .min(buys ? Comparator.naturalOrder() : Comparator.reverseOrder());
    }

    private static Stream<BigDecimal> others(Stream<JsonNode> levels) {
        return levels.filter(level -> level.hasNonNull("limitToTake"))
                .filter(level -> level.path("size")
                                .decimalValue()
                                .compareTo(level.path("own").decimalValue())
                        > 0)
                .map(level -> new BigDecimal(level.path("price").asText()));
    }
}
