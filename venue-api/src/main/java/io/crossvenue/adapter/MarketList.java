package io.crossvenue.adapter;

/** Hears a venue's open markets, and then one of the two ends. */
public interface MarketList {
    /** Its close is in microseconds since the epoch, or 0 if the venue does not say. */
    void market(String symbol, String title, String event, long closesAtMicros);

    void ended();

    void failed(String why);
}
