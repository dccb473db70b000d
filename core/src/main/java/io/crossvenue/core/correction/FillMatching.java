package io.crossvenue.core.correction;

import static io.crossvenue.core.correction.ChildTrades.part;
import static io.crossvenue.core.correction.ChildTrades.sizeOf;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Fill;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Derives what stands of a child that an operator gave fills. Every contract that the venue has itemised counts once, at
 * the venue's figures, and the operator's count only for the rest. The matching decides nothing but the ids under which
 * they stand, and keeps the operator's where it can, so that an operator who was right causes no correction.
 */
final class FillMatching {
    private final VenueFills venue;
    private final Map<String, Fill> standing = new LinkedHashMap<>();

    /** The operator's fills whose ids the venue has not used, with the pieces of the venue's that they stand for. */
    private final Map<Fill, List<Fill>> standIns = new LinkedHashMap<>();

    private final Deque<Fill> unmatched = new ArrayDeque<>();
    private long unitemised;

    /** How much of the stand-ins is not needed for the size that has no price from the venue. */
    private long spare;

    private FillMatching(VenueFills venue) {
        this.venue = venue;
        unitemised = venue.cumulative() - venue.itemised();
    }

    /** By execution id. */
    static Map<String, Fill> standing(List<Fill> given, VenueFills venue) {
        FillMatching matching = new FillMatching(venue);
        matching.pairById(given);
        matching.pairBy(fill -> List.of(fill.size(), fill.price(), fill.feeMicros()));
        matching.pairBy(Fill::size);
        matching.standIns.forEach(matching::fill);
        matching.unmatched.forEach(fill -> matching.stand(fill, fill));
        return matching.standing;
    }

    private void pairById(List<Fill> given) {
        Set<String> givenIds = idsOf(given);
        Set<String> venuesIds = idsOf(venue.fills());
        for (Fill fill : given) {
            if (!venuesIds.contains(fill.execId())) {
                standIns.put(fill, new ArrayList<>());
                spare += fill.size();
            }
        }
        spare = Math.max(0, spare - unitemised);
        for (Fill fill : venue.fills()) {
            if (givenIds.contains(fill.execId())) {
                stand(fill, fill);
            } else {
                unmatched.add(fill);
            }
        }
    }

    /** Gives each of the venue's fills a free stand-in with the same figures, which include the size. */
    private void pairBy(Function<Fill, Object> figures) {
        Map<Object, Deque<Fill>> free = standIns.keySet().stream()
                .filter(standIn -> Objects.requireNonNull(standIns.get(standIn)).isEmpty())
                .collect(Collectors.groupingBy(figures, Collectors.toCollection(ArrayDeque::new)));
        for (int left = unmatched.size(); left > 0; left--) {
            Fill fill = unmatched.remove();
            Deque<Fill> alike = free.get(figures.apply(fill));
            if (alike != null && !alike.isEmpty() && fill.size() <= spare) {
                standIns.put(alike.remove(), new ArrayList<>(List.of(fill)));
                spare -= fill.size();
            } else {
                unmatched.add(fill);
            }
        }
    }

    /** Lets a stand-in take the venue's oldest fills. It can show only those at its own price. */
    private void fill(Fill standIn, List<Fill> pieces) {
        long room = standIn.size() - sizeOf(pieces);
        while (room > 0 && spare > 0 && !unmatched.isEmpty()) {
            Fill next = unmatched.remove();
            Fill piece = part(next, Math.min(next.size(), Math.min(room, spare)));
            if (piece.size() < next.size()) {
                unmatched.addFirst(next.less(piece));
            }
            pieces.add(piece);
            room -= piece.size();
            spare -= piece.size();
        }
        long assumed = Math.min(room, unitemised);
        unitemised -= assumed;
        int price = assumed == 0 && pieces.size() == 1 ? pieces.get(0).price() : standIn.price();
        Fill shown = standIn.with(price, standIn.size(), standIn.feeMicros());
        boolean averages = pieces.stream().noneMatch(venue::busted)
                && pieces.stream()
                                .mapToLong(piece -> Sizes.valueMicros(piece.price() - price, piece.size()))
                                .sum()
                        == 0;
        pieces.forEach(piece -> stand(averages || piece.price() == price ? shown : piece, piece));
        if (assumed > 0) {
            standing.merge(shown.execId(), part(shown, assumed), Fill::plus);
        }
    }

    /** Counts a piece of one of the venue's fills, under the id and price of {@code shown}. */
    private void stand(Fill shown, Fill piece) {
        if (!venue.busted(piece)) {
            standing.merge(shown.execId(), shown.with(shown.price(), piece.size(), piece.feeMicros()), Fill::plus);
        }
    }

    private static Set<String> idsOf(List<Fill> fills) {
        return fills.stream().map(Fill::execId).collect(Collectors.toSet());
    }
}
