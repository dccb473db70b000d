package io.crossvenue.venuekalshi.markets;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the feed has learned of Kalshi's markets, for the order sessions on other threads. */
public final class FeedFacts {
    private static final int CLOSED_KEPT = 10_000;

    private final Map<String, Integer> exchanges = new ConcurrentHashMap<>();
    private final Set<String> closed = new LinkedHashSet<>();
    private volatile boolean partlyPaused;

    /** The exchange shard that trades the market. An order must name it to join an order group. */
    public @Nullable Integer exchangeOf(String ticker) {
        return exchanges.get(ticker);
    }

    /** The stream tells of a close seconds before a read does. */
    public synchronized boolean hasClosed(String ticker) {
        return closed.contains(ticker);
    }

    /** Whether some exchange shards are paused while others trade. */
    public boolean partlyPaused() {
        return partlyPaused;
    }

    void partlyPaused(boolean now) {
        partlyPaused = now;
    }

    /** A market can open again. */
    public synchronized void learn(KalshiMarket market) {
        if (market.exchange() == null || market.hasClosed()) {
            exchanges.remove(market.ticker());
        } else {
            exchanges.put(market.ticker(), market.exchange());
        }
        closed.remove(market.ticker());
        if (market.hasClosed() && closed.add(market.ticker()) && closed.size() > CLOSED_KEPT) {
            closed.remove(closed.iterator().next());
        }
    }
}
