package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Sizes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The positions that venues' records state, to be compared with the desk's. A venue that states any is taken to state all. */
final class StatedPositions {
    /** By venue and symbol. The latest line about a symbol stands. */
    private final Map<String, Map<String, Line>> stated = new TreeMap<>();

    private final Path export;

    /** @param atMicros null if the line has no time */
    private record Line(long size, @Nullable Long atMicros) {}

    /** Sizes are of the contract's YES. A symbol that no contract has is given in its place. */
    record Mismatch(String venue, String contract, String atDesk, String atVenue) {}

    /** What both sides hold on these venues together. */
    record Pair(List<String> venues, String contract, boolean carried, long atDesk, long atVenue) {
        private Mismatch describe() {
            return new Mismatch(
                    String.join(" + ", venues) + (carried ? ", with carried size" : ""),
                    contract,
                    Sizes.text(atDesk),
                    Sizes.text(atVenue));
        }
    }

    /** The desk's export of fills tells whose a symbol was, if its listing was removed before the shards recorded that. */
    StatedPositions(Path export) {
        this.export = export;
    }

    /** A record may be sorted in any way, so only their times tell which of two lines is the later. */
    void add(String venue, String symbol, long size, @Nullable Long atMicros) {
        stated.computeIfAbsent(venue, name -> new HashMap<>()).merge(symbol, new Line(size, atMicros), (old, next) -> {
            int order = old.atMicros == null || atMicros == null ? 0 : atMicros.compareTo(old.atMicros);
            Refusal.require(
                    order != 0 || old.size == size,
                    "there are two positions in " + symbol
                            + ", and no t tells which is the later; remove the earlier one");
            return order > 0 ? next : old;
        });
    }

    List<Mismatch> compare(ApiClient api) throws IOException, InterruptedException {
        if (stated.isEmpty()) {
            return List.of();
        }
        return pairs(api, new ListedContracts(api), List.of()).stream()
                .filter(pair -> pair.atDesk != pair.atVenue)
                .map(Pair::describe)
                .sorted(Comparator.comparing(Mismatch::venue))
                .toList();
    }

    /** Of the contracts that either side holds, and of these others. */
    List<Pair> pairs(ApiClient api, ListedContracts contracts, List<String> others)
            throws IOException, InterruptedException {
        if (stated.isEmpty()) {
            return List.of();
        }
        Map<String, JsonNode> held = new HashMap<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = api.get(OperatorCommand.admin("positions") + "?sort=name&cursor=" + cursor);
            page.path("positions").forEach(row -> held.put(row.path("contract").asText(), row));
            cursor = page.path("nextCursor").textValue();
        }
        Map<String, Map<String, Long>> theirs = new TreeMap<>();
        Stream.concat(held.keySet().stream(), others.stream())
                .forEach(contract -> theirs.put(contract, new HashMap<>()));
        Map<List<String>, ListedContracts.Listed> removed = removedListings(api, contracts);
        stated.forEach((venue, bySymbol) -> bySymbol.forEach((symbol, line) -> {
            ListedContracts.Listed listed = removed.getOrDefault(List.of(venue, symbol), contracts.find(venue, symbol));
            theirs.computeIfAbsent(listed == null ? "symbol " + symbol : listed.contract(), name -> new HashMap<>())
                    .merge(venue, listed == null ? line.size : listed.size(line.size), Long::sum);
        }));
        return theirs.entrySet().stream()
                .flatMap(each -> pairsOf(
                        each.getKey(), held.getOrDefault(each.getKey(), ApiClient.JSON.missingNode()), each.getValue()))
                .toList();
    }

    /** By venue and symbol, those under which something is held. The export is read again only if the shards lack one. */
    private Map<List<String>, ListedContracts.Listed> removedListings(ApiClient api, ListedContracts contracts)
            throws IOException, InterruptedException {
        Set<List<String>> unlisted = new HashSet<>();
        stated.forEach((venue, bySymbol) -> bySymbol.forEach((symbol, line) -> {
            if (line.size != 0 && contracts.find(venue, symbol) == null) {
                unlisted.add(List.of(venue, symbol));
            }
        }));
        if (unlisted.isEmpty()) {
            return Map.of();
        }
        Map<List<String>, ListedContracts.Listed> removed = new HashMap<>();
        for (JsonNode row : api.get(OperatorCommand.admin("removed-listings")).path("listings")) {
            ListedContracts.put(removed, row.path("contract").asText(), row);
        }
        if (!removed.keySet().containsAll(unlisted)) {
            DeskRecord.listings(export).forEach(removed::putIfAbsent);
        }
        removed.keySet().retainAll(unlisted);
        return removed;
    }

    /**
     * Size that an upgrade carried over has no venue, so a contract in which any trader has some is compared by its total.
     * The field {@code carried} is then there, but may net to 0, and still counts what has been paid out.
     */
    private Stream<Pair> pairsOf(String contract, JsonNode ours, Map<String, Long> theirs) {
        boolean carried = ours.has("carried");
        Map<String, Long> byVenue = new HashMap<>();
        ours.path("byVenue")
                .properties()
                .forEach(part ->
                        byVenue.put(part.getKey(), Sizes.of(part.getValue().decimalValue())));
        long onNoVenue = carried ? Sizes.of(ours.path("size").decimalValue()) - sum(byVenue, byVenue.keySet()) : 0;
        Stream<List<String>> groups = carried
                ? Stream.of(List.copyOf(stated.keySet()))
                : stated.keySet().stream().map(List::of);
        return groups.map(
                venues -> new Pair(venues, contract, carried, onNoVenue + sum(byVenue, venues), sum(theirs, venues)));
    }

    private static long sum(Map<String, Long> sizes, Collection<String> venues) {
        return venues.stream().mapToLong(venue -> sizes.getOrDefault(venue, 0L)).sum();
    }
}
