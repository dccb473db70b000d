package io.crossvenue.venue.config;

/** On Kalshi's protocol, a venue's markets alternate between its exchange shards. */
public final class ExchangeShards {
    public static final int COUNT = 2;

    private ExchangeShards() {}

    public static int of(int contract) {
        return Math.floorMod(contract, COUNT);
    }
}
