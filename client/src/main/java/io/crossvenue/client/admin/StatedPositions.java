package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.money.Sizes;
import java.io.IOException;
import java.util.Comparator;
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
            page.path("positions").forEach(row -> held.put(row.path("contract").asText(), row));
            cursor = page.path("nextCursor").textValue();
        }
        Map<String, Map<String, Long>> theirs = new TreeMap<>();
        held.keySet().forEach(contract -> theirs.put(contract, new HashMap<>()));
        stated.forEach((venue, bySymbol) -> bySymbol.forEach((symbol, size) -> {
            ListedContracts.Listed listed = contracts.find(venue, symbol);
            theirs.computeIfAbsent(listed == null ? "symbol " + symbol : listed.contract(), name -> new HashMap<>())
                    .put(venue, listed == null ? size : listed.size(size));
        }));
        return theirs.entrySet().stream()
                .flatMap(each -> compare(
                        each.getKey(), held.getOrDefault(each.getKey(), ApiClient.JSON.missingNode()), each.getValue()))
                .filter(pair -> !pair.atDesk.equals(pair.atVenue))
                .sorted(Comparator.comparing(Mismatch::venue))
                .toList();
    }

    /** Size that an upgrade carried over has no venue, so a contract with any is compared by its total. */
    private Stream<Mismatch> compare(String contract, JsonNode ours, Map<String, Long> theirs) {
        long carried = Sizes.of(ours.path("carried").decimalValue());
        Stream<List<String>> groups =
                carried == 0 ? stated.keySet().stream().map(List::of) : Stream.of(List.copyOf(stated.keySet()));
        return groups.map(venues -> new Mismatch(
                String.join(" + ", venues) + (carried == 0 ? "" : ", with carried size"),
                contract,
                Sizes.text(carried
                        + venues.stream()
                                .mapToLong(venue -> Sizes.of(
                                        ours.path("byVenue").path(venue).decimalValue()))
                                .sum()),
                Sizes.text(venues.stream()
                        .mapToLong(venue -> theirs.getOrDefault(venue, 0L))
                        .sum())));
    }
}
