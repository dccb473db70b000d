package io.crossvenue.core.order;

/** A contract on one venue: its symbol there, and the outcome that the venue's prices are for. */
public record Listing(String venue, String symbol, Outcome outcome) {
    /** It stands for the listing in records that are logged again and again, so it must never change. */
    public int mark() {
        return (venue + " " + symbol + " " + outcome.name()).hashCode();
    }
}
