package io.crossvenue.core.order;

import java.util.List;
import java.util.Objects;

/**
 * The market as the planner saw it when an order arrived.
 *
 * @param seen each usable venue's best free level, cheapest first
 * @param bestVenue the one venue that would have saved most against the limit; empty if none had size within it
 * @param bestSize what that venue alone would have filled
 * @param bestSurplusMicros what that would have saved against the limit, net of fees
 * @param passedOver at most one level for each venue and cause
 * @param steppingAsideMicros what it saves that the desk's resting orders get out of the way
 */
public record Arrival(
        List<Level> seen,
        String bestVenue,
        long bestSize,
        long bestSurplusMicros,
        List<PassedOver> passedOver,
        long steppingAsideMicros) {
    public static final Arrival UNSEEN = new Arrival(List.of(), "", 0, 0, List.of(), 0);

    public Arrival {
        passedOver = Objects.requireNonNullElse(passedOver, List.of()); // Format version 1 has none.
    }
}
