package io.crossvenue.router;

import io.crossvenue.core.Time;
import java.util.HashMap;
import java.util.Map;

/** How many orders each trader has lately sent, whether or not they were taken. The counts are halved at intervals. */
public final class RecentShares {
    static final long HALF_LIFE_NS = 2_000 * Time.MILLIS;

    private final Map<String, Long> counts = new HashMap<>();
    private long sum;
    private long sumOfSquares;
    private long halvedNs;

    public RecentShares(long nowNs) {
        halvedNs = nowNs;
    }

    public void count(String trader, long nowNs) {
        long halfLives = (nowNs - halvedNs) / HALF_LIFE_NS;
        if (halfLives > 0) {
            halvedNs = nowNs;
            halve(Math.min(halfLives, Long.SIZE - 1));
        }
        sum++;
        sumOfSquares += 2 * counts.merge(trader, 1L, Long::sum) - 1;
    }

    public long sent(String trader) {
        return counts.getOrDefault(trader, 0L);
    }

    /**
     * This trader's count over that of the sender of an average order. It is about 1 for a trader who has sent most of the
     * orders, or as many as everyone else, and near 0 for a quiet trader beside a busy one.
     */
    public double relativeShare(String trader) {
        return sum == 0 ? 1 : (double) sent(trader) * (double) sum / (double) sumOfSquares;
    }

    private void halve(long times) {
        counts.replaceAll((trader, count) -> count >> times);
        counts.values().removeIf(count -> count == 0);
        sum = counts.values().stream().mapToLong(count -> count).sum();
        sumOfSquares =
                counts.values().stream().mapToLong(count -> count * count).sum();
    }
}
