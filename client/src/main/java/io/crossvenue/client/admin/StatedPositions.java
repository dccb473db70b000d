package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.money.Sizes;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The positions that venues' records state, to be compared with the desk's. A venue that states any is taken to state all. */
final class StatedPositions {
    /** By venue and symbol. The last line about a symbol stands. */
    private final Map<String, Map<String, Long>> stated = new TreeMap<>();

    /** Sizes are of the contract's YES. A symbol that no contract has is given in its place. */
    record Mismatch(String venue, String contract, String atDesk, String atVenue) {}

    void add(String venue, String symbol, long size) {
        stated.computeIfAbsent(venue, name -> new HashMap<>()).put(symbol, size);
    }

    List<Mismatch> compare(ApiClient api) throws IOException, InterruptedException {
        if (stated.isEmpty()) {
            return List.of();
        }
        ListedContracts contracts = new ListedContracts(api);
        Map<String, JsonNode> held = new HashMap<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = api.get(OperatorCommand.admin("positions") + "?sort=name&cursor=" + cursor);
            page.path("positions").forEach(row -> held.put(row.path("contract").asText(), row.path("byVenue")));
            cursor = page.path("nextCursor").textValue();
        }
        return stated.entrySet().stream()
                .flatMap(venue -> compare(venue.getKey(), venue.getValue(), contracts, held))
                .toList();
    }

    private static Stream<Mismatch> compare(
            String venue, Map<String, Long> bySymbol, ListedContracts contracts, Map<String, JsonNode> held) {
        Map<String, Long> theirs = new TreeMap<>();
        held.keySet().forEach(contract -> theirs.put(contract, 0L));
        bySymbol.forEach((symbol, size) -> {
            ListedContracts.Listed listed = contracts.find(venue, symbol);
            theirs.put(
                    listed == null ? "symbol " + symbol : listed.contract(), listed == null ? size : listed.size(size));
        });
        return theirs.entrySet().stream()
                .map(each -> new Mismatch(
                        venue,
                        each.getKey(),
                        held.getOrDefault(each.getKey(), ApiClient.JSON.missingNode())
                                .path(venue)
                                .decimalValue()
                                .stripTrailingZeros()
                                .toPlainString(),
                        Sizes.text(each.getValue())))
                .filter(pair -> !pair.atDesk.equals(pair.atVenue));
    }
}
