package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.order.Outcome;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the desk's contract behind a venue's symbol. */
final class ListedContracts {
    private final Map<List<String>, Listed> bySymbol = new HashMap<>();
    private final Map<String, Venues> byName = new HashMap<>();

    private record Venues(List<String> listing, List<String> withResult) {}

    /** A contract, and the outcome that the venue's figures are of. */
    record Listed(String contract, Outcome outcome) {
        /** Turns the venue's size into one of the contract's YES, or back. */
        long size(long size) {
            return outcome == Outcome.YES ? size : -size;
        }
    }

    ListedContracts(ApiClient api) throws IOException, InterruptedException {
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = api.get("/v1/contracts?limit=1000&cursor=" + cursor);
            page.path("contracts").forEach(this::add);
            cursor = page.path("nextCursor").textValue();
        }
    }

    @Nullable
    Listed find(String venue, String symbol) {
        return bySymbol.getOrDefault(List.of(venue, symbol), bySymbol.get(List.of("", symbol)));
    }

    boolean isListed(String venue, String contract) {
        Venues venues = byName.get(contract);
        return venues != null && (venues.listing.isEmpty() || venues.listing.contains(venue));
    }

    boolean hasResult(String venue, String contract) {
        Venues venues = byName.get(contract);
        return venues != null && venues.withResult.contains(venue);
    }

    /** A contract with no listings has its own name on every venue. */
    private void add(JsonNode contract) {
        String name = contract.path("name").asText();
        byName.put(
                name,
                new Venues(
                        contract.path("listings").findValuesAsText("venue"),
                        contract.path("results").findValuesAsText("venue")));
        if (contract.path("listings").isEmpty()) {
            bySymbol.put(List.of("", name), new Listed(name, Outcome.YES));
        }
        contract.path("listings").forEach(listing -> put(bySymbol, name, listing));
    }

    /** The map is by venue and symbol. */
    static void put(Map<List<String>, Listed> into, String contract, JsonNode listing) {
        into.put(
                List.of(listing.path("venue").asText(), listing.path("symbol").asText()),
                new Listed(
                        contract,
                        Words.choice("outcome", listing.path("outcome").asText("yes"), Outcome.class)));
    }
}
