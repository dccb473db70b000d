package io.crossvenue.core.correction;

import io.crossvenue.core.order.Order;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What the venues are still to be asked about orders that may have left memory. It is immutable, and seldom changes.
 *
 * @param strays by child id
 * @param correctionCursors by venue: the ledger has every correction that the venue lists up to here
 * @param staged by id: archived orders that are coming back in slices, with the rows that have come so far
 */
public record FollowUps(
        Map<String, Stray> strays, Map<String, CorrectionCursor> correctionCursors, Map<String, Order> staged) {
    public static final FollowUps NONE = new FollowUps(Map.of(), Map.of(), Map.of());

    public CorrectionCursor correctionCursor(String venue) {
        return correctionCursors.getOrDefault(venue, CorrectionCursor.START);
    }

    public FollowUps with(Stray stray) {
        return new FollowUps(changed(strays, map -> map.put(stray.child().id(), stray)), correctionCursors, staged);
    }

    public FollowUps withoutStray(String childId) {
        return new FollowUps(changed(strays, map -> map.remove(childId)), correctionCursors, staged);
    }

    public FollowUps withCursor(String venue, CorrectionCursor cursor) {
        return new FollowUps(strays, changed(correctionCursors, map -> map.put(venue, cursor)), staged);
    }

    public FollowUps withSlice(Order slice) {
        return new FollowUps(
                strays, correctionCursors, changed(staged, map -> map.merge(slice.id(), slice, OrderSlices::join)));
    }

    public FollowUps withoutStaged(String orderId) {
        return new FollowUps(strays, correctionCursors, changed(staged, map -> map.remove(orderId)));
    }

    private static <T> Map<String, T> changed(Map<String, T> old, Consumer<Map<String, T>> change) {
        Map<String, T> copy = new LinkedHashMap<>(old);
        change.accept(copy);
        return copy;
    }
}
