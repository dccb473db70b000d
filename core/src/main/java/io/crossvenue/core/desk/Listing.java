package io.crossvenue.core.desk;

import io.crossvenue.core.order.Outcome;

/** A contract on one venue: its symbol there, and the outcome that the venue's prices are for. */
public record Listing(String venue, String symbol, Outcome outcome) {}
