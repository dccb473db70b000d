package io.crossvenue.venuekalshi.markets;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which of Kalshi's exchange shards trades each market. The feed learns it, and the order sessions on other threads use it:
 * an order that names no exchange shard is charged to the budgets of all, and cannot join an order group.
 */
public final class ExchangeShards {
    private final Map<String, Integer> byTicker = new ConcurrentHashMap<>();

    public @Nullable Integer of(String ticker) {
        return byTicker.get(ticker);
    }

    void learn(KalshiMarket market) {
        if (market.exchange() == null || market.hasClosed()) {
            byTicker.remove(market.ticker());
        } else {
            byTicker.put(market.ticker(), market.exchange());
        }
    }
}
