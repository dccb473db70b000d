package io.crossvenue.core.order;

import java.util.List;

/**
 * The market as the planner saw it when an order arrived.
 *
 * @param seen each usable venue's best free level, cheapest first
 * @param bestVenue the one venue that would have saved most against the limit; empty if none had size within it
 * @param bestSize what that venue alone would have filled
 * @param bestSurplusMicros what that would have saved against the limit, net of fees
 */
public record Arrival(List<Level> seen, String bestVenue, long bestSize, long bestSurplusMicros) {
    public static final Arrival UNSEEN = new Arrival(List.of(), "", 0, 0);
}
