package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The market as the planner saw it when an order arrived.
 *
 * @param seen {@link #bestOfEachVenue}, and then {@link #levelsOfBestVenue}
 * @param bestVenue the one venue that would have filled most, and of those the cheapest; empty if none had size within the limit
 * @param bestSize what that venue alone would have filled
 * @param bestSurplusMicros what that would have saved against the limit, net of fees
 * @param notTaken what the order passed over or began to wait for, with at most one for each venue and cause
 * @param steppingAsideMicros what it saves that the desk's resting orders get out of the way
 */
public record Arrival(
        List<Level> seen,
        String bestVenue,
        @Hundredths long bestSize,
        long bestSurplusMicros,
        List<PassedOver> notTaken,
        long steppingAsideMicros) {
    public static final Arrival UNSEEN = new Arrival(List.of(), "", 0, 0, List.of(), 0);

    /** With more levels, an order would hold too much of a deep book. */
    public static final int BEST_VENUE_LEVELS_MAX = 32;

    public Arrival {
        notTaken = Objects.requireNonNullElse(notTaken, List.of()); // Format version 1 has none.
    }

    public List<PassedOver> passedOver() {
        return notTaken.stream().filter(size -> !size.why().awaited()).toList();
    }

    public List<PassedOver> waits() {
        return notTaken.stream().filter(size -> size.why().awaited()).toList();
    }

    /** Each usable venue's best free level, cheapest first. */
    public List<Level> bestOfEachVenue() {
        List<Level> levels = new ArrayList<>(seen);
        return levels.subList(0, venuesIn(levels));
    }

    /** What the best venue alone would have filled, best first. Its last level is left out, as the totals tell that. */
    public List<Level> levelsOfBestVenue() {
        List<Level> levels = new ArrayList<>(seen); // A stored order's levels are decoded again on each pass.
        return levels.subList(venuesIn(levels), levels.size());
    }

    /** How many levels come before the first whose venue has been named. */
    private static int venuesIn(List<Level> levels) {
        Set<String> venues = new HashSet<>();
        for (Level level : levels) {
            if (!venues.add(level.venue())) {
                break;
            }
        }
        return venues.size();
    }
}
