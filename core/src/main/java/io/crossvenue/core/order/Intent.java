package io.crossvenue.core.order;

/**
 * A child as the planner proposes it.
 *
 * @param price of the parent's outcome, as is every price in an order
 * @param lastEntryMicros when a {@code deadline} venue stops taking it, on that venue's clock; else 0
 */
public record Intent(Listing listing, int price, long size, boolean resting, long lastEntryMicros) {}
