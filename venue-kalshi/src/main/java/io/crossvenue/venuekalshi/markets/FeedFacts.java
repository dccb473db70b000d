package io.crossvenue.venuekalshi.markets;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the feed has learned of Kalshi's markets, for the order sessions on other threads. */
public final class FeedFacts {
    private static final int KEPT = 10_000;

    /** Kalshi may take so long to cancel a reactivated market's orders. */
    private static final long SWEEP_MICROS = 5_000_000;

    /** A second more than Kalshi says, for the trip of a read. */
    private static final long CACHED_MICROS = MarketNews.USUAL_CACHE_NS / 1_000 + 1_000_000;

    private final Map<String, Integer> exchanges = new ConcurrentHashMap<>();
    private final Set<String> closed = new LinkedHashSet<>();
    private final Map<String, Span> lastPauses = new LinkedHashMap<>();
    private volatile boolean partlyPaused;
    private volatile Span followed = new Span(Long.MAX_VALUE, 0);

    /** On the venue's clock. */
    private record Span(long fromMicros, long untilMicros) {}

    /** The exchange shard that trades the market. An order must name it to join an order group. */
    public @Nullable Integer exchangeOf(String ticker) {
        return exchanges.get(ticker);
    }

    /** The stream tells of a close seconds before a read does. */
    public synchronized boolean hasClosed(String ticker) {
        return closed.contains(ticker);
    }

    /** Whether a market could have closed at that time, with neither the stream nor a read showing it yet. */
    public boolean mayLackACloseAt(long atMicros, long nowMicros) {
        Span heard = followed;
        return Math.abs(nowMicros - atMicros) < CACHED_MICROS
                && (atMicros < heard.fromMicros || atMicros > heard.untilMicros);
    }

    /** Whether an order's end is that of the market's last pause. Kalshi refuses cancels during one, and cancels all orders after it. */
    public synchronized boolean endedByAPause(String ticker, long madeMicros, long endedMicros) {
        Span pause = lastPauses.get(ticker);
        return pause != null
                && madeMicros <= pause.fromMicros
                && endedMicros >= pause.fromMicros
                && endedMicros - SWEEP_MICROS < pause.untilMicros;
    }

    /** Whether some exchange shards are paused while others trade. */
    public boolean partlyPaused() {
        return partlyPaused;
    }

    void partlyPaused(boolean now) {
        partlyPaused = now;
    }

    void followed(long fromMicros, long untilMicros) {
        followed = new Span(fromMicros, untilMicros);
    }

    synchronized void notePause(KalshiMarket market, long nowMicros) {
        Span last = lastPauses.get(market.ticker());
        boolean paused = market.deactivated();
        if (last != null && last.untilMicros == Long.MAX_VALUE) {
            lastPauses.put(market.ticker(), paused ? last : new Span(last.fromMicros, nowMicros));
        } else if (paused) {
            lastPauses.remove(market.ticker());
            lastPauses.put(market.ticker(), new Span(nowMicros, Long.MAX_VALUE));
        }
        trim(lastPauses.keySet());
    }

    /** A market can open again. */
    public synchronized void learn(KalshiMarket market) {
        if (market.exchange() == null || market.hasClosed()) {
            exchanges.remove(market.ticker());
        } else {
            exchanges.put(market.ticker(), market.exchange());
        }
        closed.remove(market.ticker());
        if (market.hasClosed()) {
            closed.add(market.ticker());
            trim(closed);
        }
    }

    private static void trim(Set<String> oldestFirst) {
        if (oldestFirst.size() > KEPT) {
            oldestFirst.remove(oldestFirst.iterator().next());
        }
    }
}
