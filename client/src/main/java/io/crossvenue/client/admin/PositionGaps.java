package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.money.Sizes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges whether a position still lacks its lost fills. An operator may have put them back by hand, under any id. */
final class PositionGaps {
    private final EarlierBookings earlier;

    /** By venue and contract. One that has been paid out is left out, since no booking changes its size. */
    private final Map<List<String>, StatedPositions.Pair> stated = new HashMap<>();

    PositionGaps(EarlierBookings earlier, ListedContracts contracts, List<StatedPositions.Pair> positions) {
        this.earlier = earlier;
        positions.forEach(pair -> pair.venues().stream()
                .filter(venue -> !contracts.hasResult(venue, pair.contract()))
                .forEach(venue -> stated.put(List.of(venue, pair.contract()), pair)));
    }

    /** It is equal for the adjustments that must be judged together. */
    Object groupOf(JsonNode adjustment) {
        List<String> position = EarlierBookings.positionOf(adjustment);
        StatedPositions.Pair pair = stated.get(position);
        return pair == null ? position : pair;
    }

    /** What speaks against one group's adjustments, whose first fill is of this time. Empty if nothing does. */
    String obstacle(List<? extends JsonNode> wanted, long firstMicros) {
        StatedPositions.Pair pair = stated.get(EarlierBookings.positionOf(wanted.get(0)));
        long size = wanted.stream().mapToLong(EarlierBookings::sizeOf).sum();
        long gap = pair == null ? 0 : pair.atVenue() - pair.atDesk();
        if (pair != null && (size < Math.min(0, gap) || size > Math.max(0, gap))) {
            return "the desk holds %s and the record states %s, but the lost fills come to %s"
                    .formatted(Sizes.text(pair.atDesk()), Sizes.text(pair.atVenue()), Sizes.text(size));
        }
        boolean closesGap = size != 0 && size == gap;
        return wanted.stream()
                .map(EarlierBookings::positionOf)
                .distinct()
                .flatMap(position -> earlier.byHandSince(position, firstMicros))
                // Repairs of a purchase and a sale can cancel out, and so leave the gap as it was.
                .filter(old -> !closesGap || wanted.stream().anyMatch(each -> EarlierBookings.sameTrade(old, each)))
                .findFirst()
                .map(old -> "adjustment " + old.path("id").asText() + " may stand for it")
                .orElse("");
    }
}
