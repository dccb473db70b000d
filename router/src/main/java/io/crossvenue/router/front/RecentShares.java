package io.crossvenue.router.front;

import io.crossvenue.core.Time;
import java.util.HashMap;
import java.util.Map;

/** How many orders each trader has lately had let through. The counts are halved at intervals. */
final class RecentShares {
    static final long HALF_LIFE_NS = 1_000 * Time.MILLIS;

    private final Map<String, Long> counts = new HashMap<>();
    private long sum;
    private long sumOfSquares;
    private long halvedNs;

    RecentShares(long nowNs) {
        halvedNs = nowNs;
    }

    void count(String trader, long nowNs) {
        if (nowNs - halvedNs >= HALF_LIFE_NS) {
            halvedNs = nowNs;
            halve();
        }
        sum++;
        sumOfSquares += 2 * counts.merge(trader, 1L, Long::sum) - 1;
    }

    /**
     * This trader's count over that of the sender of an average order. It is about 1 for a trader who has had most of the
     * orders, or as many as everyone else, and near 0 for a quiet trader beside a busy one.
     */
    double relativeShare(String trader) {
        double average = sum == 0 ? 0 : (double) sumOfSquares / (double) sum;
        return (double) (counts.getOrDefault(trader, 0L) + 1) / (average + 1);
    }

    private void halve() {
        counts.replaceAll((trader, count) -> count / 2);
        counts.values().removeIf(count -> count == 0);
        sum = counts.values().stream().mapToLong(count -> count).sum();
        sumOfSquares =
                counts.values().stream().mapToLong(count -> count * count).sum();
    }
}
