package io.crossvenue.venuekalshi.markets;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the feed has learned of Kalshi's markets, for the order sessions on other threads. */
public final class FeedFacts {
    private final Map<String, Integer> exchanges = new ConcurrentHashMap<>();
    private volatile boolean pausesAsOne;
    private volatile Set<Integer> takingOnlyCancels = Set.of();

    /** The exchange shard that trades the market. An order must name it to join an order group. */
    public @Nullable Integer exchangeOf(String ticker) {
        return exchanges.get(ticker);
    }

    /** Whether one market's pause is the whole venue's: all exchange shards are paused, or there is only one. */
    public boolean pausesAsOne() {
        return pausesAsOne;
    }

    /** Whether that exchange shard is in a pause of trading, such as the weekly one. */
    public boolean takesOnlyCancels(int exchange) {
        return takingOnlyCancels.contains(exchange);
    }

    void learn(ExchangePauses pauses) {
        pausesAsOne = pauses.all() || pauses.onlyOneExists();
        takingOnlyCancels = pauses.takingCancels();
    }

    /** A market can open again. */
    void learn(KalshiMarket market) {
        if (market.exchange() == null || market.hasClosed()) {
            exchanges.remove(market.ticker());
        } else {
            exchanges.put(market.ticker(), market.exchange());
        }
    }
}
