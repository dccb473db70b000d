package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** How far a close goes that was given no limit: as far as its trader's limit on distance allows, or else ten cents. */
final class BoldestLimit {
    private static final BigDecimal DEFAULT_REACH = new BigDecimal("0.10");

    private final ApiClient api;
    private final String contract;
    private final Set<String> heldOn;

    /** 0 if there is none. */
    private final BigDecimal distance;

    BoldestLimit(ApiClient api, String contract, Set<String> heldOn, BigDecimal distance) {
        this.heldOn = heldOn;
        this.api = api;
        this.contract = contract;
        this.distance = distance;
    }

    /** As a price of YES. Empty if there is no price to measure from. */
    Optional<String> of(boolean buys) throws IOException, InterruptedException {
        JsonNode book = api.get("/v1/books/" + ApiClient.escape(contract));
        boolean limited = distance.signum() != 0;
        BigDecimal reach = limited ? distance : DEFAULT_REACH;
        return (limited ? market(book, buys) : bestWhereHeld(book, buys))
                .map(price -> buys
                        ? price.add(reach).min(BigDecimal.ONE)
                        : price.subtract(reach).max(BigDecimal.ZERO))
                .map(BigDecimal::toPlainString);
    }

    private Optional<BigDecimal> bestWhereHeld(JsonNode book, boolean buys) {
        return others(book.path(buys ? "asks" : "bids")
                        .valueStream()
                        .filter(level -> heldOn.contains(level.path("venue").asText())))
                .min(buys ? Comparator.naturalOrder() : Comparator.reverseOrder());
    }

    /** Other firms' best price to take. With none, the router measures from their best price on the order's own side. */
    private static Optional<BigDecimal> market(JsonNode book, boolean buys) {
        Optional<BigDecimal> ask = others(book.path("asks").valueStream()).min(Comparator.naturalOrder());
        Optional<BigDecimal> bid = others(book.path("bids").valueStream()).max(Comparator.naturalOrder());
        return buys ? ask.or(() -> bid) : bid.or(() -> ask);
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
