package io.crossvenue.core.position;

import java.util.ArrayList;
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
        addParts(sizes, was, -1, venues);
        addParts(sizes, now, 1, venues);
        return new DeskHolding(
                size + now.size() - was.size(),
                tradable.plus(now.tradable(), 1).plus(was.tradable(), -1),
                now.hasTraded() && !was.hasTraded() ? GrowingList.plus(traders, trader) : traders,
                sizes);
    }

    /** Adds up a snapshot's positions in place, where {@link #after} would make a new sum for each. */
    static final class Builder {
        /** The one copy of the name that all its positions share. */
        final String contract;

        private final List<String> traders = new ArrayList<>();
        private final List<String> venues;
        private final long[] byVenue;
        private OpenSizes tradable = OpenSizes.NONE;
        private long size;

        Builder(String contract, List<String> venues) {
            this.contract = contract;
            this.venues = venues;
            byVenue = new long[venues.size()];
        }

        void add(String trader, TraderPosition position) {
            size += position.size();
            addParts(byVenue, position, 1, venues);
            if (!position.ordered().isEmpty()) {
                tradable = tradable.plus(position.tradable(), 1);
            }
            if (position.hasTraded()) {
                traders.add(trader);
            }
        }

        DeskHolding build() {
            return new DeskHolding(size, tradable, List.copyOf(traders), byVenue);
        }
    }

    private static void addParts(long[] sizes, TraderPosition position, int sign, List<String> venues) {
        for (TraderPosition.Part part : position.parts()) {
            sizes[venues.indexOf(part.venue())] += sign * part.cost().size();
        }
    }

    DeskHolding onlyOpenOrders() {
        return new DeskHolding(0, tradable, List.of(), NONE.byVenue);
    }

    boolean isEmpty() {
        return traders.isEmpty() && tradable.isEmpty();
    }
}
