package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** The furthest limit that a trader's limit on distance allows at present. */
final class BoldestLimit {
    private final ApiClient api;
    private final String contract;

    /** 0 if there is none. */
    private final BigDecimal distance;

    BoldestLimit(ApiClient api, String contract, BigDecimal distance) {
        this.api = api;
        this.contract = contract;
        this.distance = distance;
    }

    /** As a price of YES. */
    String of(boolean buys) throws IOException, InterruptedException {
        Optional<BigDecimal> market = distance.signum() == 0 ? Optional.empty() : market(buys);
        return (buys
                        ? market.map(distance::add).orElse(BigDecimal.ONE).min(BigDecimal.ONE)
                        : market.map(price -> price.subtract(distance))
                                .orElse(BigDecimal.ZERO)
                                .max(BigDecimal.ZERO))
                .toPlainString();
    }

    /** Other firms' best price to take. With none, the router measures from their best price on the order's own side. */
    private Optional<BigDecimal> market(boolean buys) throws IOException, InterruptedException {
        JsonNode book = api.get("/v1/books/" + ApiClient.escape(contract) + "?depth=100");
        Optional<BigDecimal> ask = others(book.path("asks")).min(Comparator.naturalOrder());
        Optional<BigDecimal> bid = others(book.path("bids")).max(Comparator.naturalOrder());
        return buys ? ask.or(() -> bid) : bid.or(() -> ask);
    }

    private static Stream<BigDecimal> others(JsonNode levels) {
        return levels.valueStream()
                .filter(level -> level.path("size")
                                .decimalValue()
                                .compareTo(level.path("own").decimalValue())
                        > 0)
                .map(level -> new BigDecimal(level.path("price").asText()));
    }
}
