package io.crossvenue.venue;

/** What a venue has done since it started, and what it holds now. */
public record VenueStats(
        long updates, long orders, long fills, long cancels, long queries, int restingChildren, int orderConnections) {}
