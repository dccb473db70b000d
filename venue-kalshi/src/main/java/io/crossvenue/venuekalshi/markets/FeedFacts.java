package io.crossvenue.venuekalshi.markets;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the feed has learned of Kalshi's markets, for the order sessions on other threads. */
public final class FeedFacts {
    private static final int KEPT = 10_000;

    /** Of one market. Cached reads can show a pause again after its end. */
    private static final int PAUSES_KEPT = 8;

    /** A reactivation's cancels may be so much older than its event. */
    private static final long EVENT_TRAILS_MICROS = 1_000_000;

    /** Kalshi may take so long to cancel a reactivated market's orders. */
    private static final long SWEEP_MICROS = 5_000_000;

    /** A second more than Kalshi says, for the trip of a read. */
    private static final long CACHED_MICROS = MarketNews.USUAL_CACHE_NS / 1_000 + 1_000_000;

    private final Map<String, Integer> exchanges = new ConcurrentHashMap<>();
    private final Set<String> closed = new LinkedHashSet<>();
    private final Map<String, Deque<Span>> pauses = new LinkedHashMap<>();
    private volatile boolean partlyPaused;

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

    /** Whether a market could have closed at that time, with no read showing it yet. The stream can lose a close. */
    public static boolean mayLackACloseAt(long atMicros, long nowMicros) {
        return Math.abs(nowMicros - atMicros) < CACHED_MICROS;
    }

    /** Whether an order's end is that of one of the market's pauses. Kalshi refuses cancels during one, and cancels all orders after it. */
    public synchronized boolean endedByAPause(String ticker, long madeMicros, long endedMicros) {
        Deque<Span> known = pauses.get(ticker);
        return known != null
                && known.stream()
                        .anyMatch(pause -> madeMicros <= pause.fromMicros
                                && endedMicros >= pause.fromMicros
                                && endedMicros - SWEEP_MICROS < pause.untilMicros);
    }

    /** Whether some exchange shards are paused while others trade. */
    public boolean partlyPaused() {
        return partlyPaused;
    }

    void partlyPaused(boolean now) {
        partlyPaused = now;
    }

    synchronized void notePause(String ticker, boolean paused, long nowMicros) {
        Deque<Span> known = pauses.get(ticker);
        boolean wasPaused = known != null && known.getLast().untilMicros == Long.MAX_VALUE;
        if (paused && !wasPaused) {
            add(ticker, new Span(nowMicros, Long.MAX_VALUE));
        } else if (known != null && wasPaused && !paused) {
            known.add(new Span(known.removeLast().fromMicros, nowMicros));
        }
    }

    /** The stream has told of a pause's end, whose start may have been missed. */
    synchronized void reactivated(String ticker, long nowMicros) {
        notePause(ticker, false, nowMicros);
        add(ticker, new Span(nowMicros - EVENT_TRAILS_MICROS, nowMicros));
    }

    private void add(String ticker, Span pause) {
        Deque<Span> known = Objects.requireNonNullElseGet(pauses.remove(ticker), ArrayDeque::new);
        known.add(pause);
        if (known.size() > PAUSES_KEPT) {
            known.remove();
        }
        pauses.put(ticker, known);
        trim(pauses.keySet());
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
