package io.crossvenue.venue;

import io.crossvenue.venuefix.feed.FeedClient;
import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Quantities;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Books rebuilt from one feed connection, keyed by contract number. */
final class Screen implements FeedClient.Listener {
    final Map<Integer, Trading> trading = new HashMap<>();
    final Map<Integer, NavigableMap<Integer, Long>> bids = new HashMap<>();
    final Map<Integer, NavigableMap<Integer, Long>> asks = new HashMap<>();
    final Map<Integer, Long> updates = new HashMap<>();
    final Map<Integer, ListedTerms> terms = new HashMap<>();
    final Map<Integer, Integer> payouts = new HashMap<>();
    boolean halted;
    Runnable afterBatch = () -> {};
    long caughtUpMicros;
    long batches;
    String closed;

    /** Contract 0, as {@code 100@48 | 60@50}. */
    String book() {
        return (side(bids.get(0)) + " | " + side(asks.get(0))).strip();
    }

    long updateCount() {
        return updates.values().stream().mapToLong(Long::longValue).sum();
    }

    double mid(int contract) {
        return (bids.get(contract).lastKey() + asks.get(contract).firstKey()) / 2.0;
    }

    private static String side(Map<Integer, Long> levels) {
        return levels.entrySet().stream()
                .map(level -> Quantities.contracts(level.getValue()) + "@" + level.getKey() / 100)
                .collect(Collectors.joining(" "));
    }

    @Override
    public void opened() {}

    @Override
    public void reset(int key, Trading now) {
        trading.put(key, now);
        bids.put(key, new TreeMap<>());
        asks.put(key, new TreeMap<>());
    }

    @Override
    public void level(int key, boolean bid, int price, long size) {
        updates.merge(key, 1L, Long::sum);
        (bid ? bids : asks).get(key).compute(price, (unused, old) -> size == 0 ? null : size);
    }

    @Override
    public void resolved(int key, int payout) {
        payouts.put(key, payout);
    }

    @Override
    public void terms(int key, ListedTerms listed) {
        terms.put(key, listed);
    }

    @Override
    public void halted(boolean now) {
        halted = now;
    }

    @Override
    public void caughtUp(long venueMicros) {
        caughtUpMicros = venueMicros;
        batches++;
        afterBatch.run();
    }

    @Override
    public void closed(String why) {
        closed = why;
    }
}
