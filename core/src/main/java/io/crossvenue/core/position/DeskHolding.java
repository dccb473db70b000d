package io.crossvenue.core.position;

import io.crossvenue.core.order.GrowingList;
import java.util.Arrays;
import java.util.List;

/**
 * All traders' positions in one contract, added up.
 *
 * @param traders those who have traded it
 * @param byVenue the sizes, by the places of their venues in the list of a {@link PositionFormat}
 */
@SuppressWarnings("ArrayRecordComponent") // It is copied before each change.
public record DeskHolding(long size, OpenSizes tradable, List<String> traders, long[] byVenue) {
    static final DeskHolding NONE = new DeskHolding(0, OpenSizes.NONE, List.of(), new long[0]);

    DeskHolding after(String trader, TraderPosition was, TraderPosition now, List<String> venues) {
        long[] sizes = Arrays.copyOf(byVenue, venues.size());
        was.parts()
                .forEach(part ->
                        sizes[venues.indexOf(part.venue())] -= part.cost().size());
        now.parts()
                .forEach(part ->
                        sizes[venues.indexOf(part.venue())] += part.cost().size());
        return new DeskHolding(
                size + now.size() - was.size(),
                tradable.plus(now.tradable(), 1).plus(was.tradable(), -1),
                now.hasTraded() && !was.hasTraded() ? GrowingList.plus(traders, trader) : traders,
                sizes);
    }

    DeskHolding onlyOpenOrders() {
        return new DeskHolding(0, tradable, List.of(), NONE.byVenue);
    }

    boolean isEmpty() {
        return traders.isEmpty() && tradable.isEmpty();
    }
}
