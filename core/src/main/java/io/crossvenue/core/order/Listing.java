package io.crossvenue.core.order;

/** A contract on one venue: its symbol there, and the outcome that the venue's prices are for. */
public record Listing(String venue, String symbol, Outcome outcome) {}
