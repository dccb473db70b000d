package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.config.LimitsEntry;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The risk limits that are in force for one trader, and whether it is a broker. */
final class TradersLimits {
    private final JsonNode row;

    /** The trader's own limits come before the desk's. */
    private final List<JsonNode> levels = new ArrayList<>();

    /** @param trader null for the caller */
    TradersLimits(ApiClient api, @Nullable String trader) throws IOException, InterruptedException {
        row = trader == null
                ? api.get("/v1/me")
                : api.get("/v1/admin/traders")
                        .path("traders")
                        .valueStream()
                        .filter(each -> each.path("name").asText().equals(trader))
                        .findFirst()
                        .orElse(MissingNode.getInstance());
        if (row.has("limits")) {
            levels.add(row.path("limits"));
        }
        if (trader != null) {
            levels.add(api.get("/v1/admin/limits"));
        }
    }

    boolean isBroker() {
        return row.path("role").asText().equals("broker");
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
}
