package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.config.LimitsEntry;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The risk limits that are in force for one trader. */
final class TradersLimits {
    private final List<JsonNode> levels;

    /** @param trader null for the caller */
    TradersLimits(ApiClient api, @Nullable String trader) throws IOException, InterruptedException {
        levels = limits(api, trader).toList();
    }

    /** The limit that the API calls so, or 0 if there is none. */
    BigDecimal get(String name) {
        return levels.stream()
                .map(limits -> limits.path(name).asText())
                .filter(text -> !text.equals(LimitsEntry.NONE))
                .map(BigDecimal::new)
                .findFirst()
                .orElse(BigDecimal.ZERO);
    }

    /** The trader's own limits come before the desk's. */
    private static Stream<JsonNode> limits(ApiClient api, @Nullable String trader)
            throws IOException, InterruptedException {
        if (trader == null) {
            return Stream.of(api.get("/v1/me").path("limits"));
        }
        return Stream.concat(
                api.get("/v1/admin/traders")
                        .path("traders")
                        .valueStream()
                        .filter(each -> each.path("name").asText().equals(trader))
                        .map(each -> each.path("limits")),
                Stream.of(api.get("/v1/admin/limits")));
    }
}
