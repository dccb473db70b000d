package io.crossvenue.router;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Holders;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many orders each trader has lately sent, whether or not they were taken. The counts are halved at intervals.
 *
 * <p>A broker is busy because it speaks for many. So it never counts for more than the sender of the traders' average order, and
 * it is no part of that average. A sender is a trader's name, or a customer's as {@link Holders} gives it.
 */
public final class RecentShares {
    static final long HALF_LIFE_NS = 2_000 * Time.MILLIS;

    private final Map<String, Long> counts = new HashMap<>();
    private final Map<String, Long> brokers = new HashMap<>();
    private long sum;
    private long sumOfSquares;
    private long halvedNs;

    public RecentShares(long nowNs) {
        halvedNs = nowNs;
    }

    public void count(String sender, long nowNs) {
        long halfLives = (nowNs - halvedNs) / HALF_LIFE_NS;
        if (halfLives > 0) {
            halvedNs = nowNs;
            halve(Math.min(halfLives, Long.SIZE - 1));
        }
        if (Holders.isCustomer(sender)) {
            brokers.merge(Holders.trader(sender), 1L, Long::sum);
        } else {
            sum++;
            sumOfSquares += 2 * counts.merge(sender, 1L, Long::sum) - 1;
        }
    }

    public long sent(String sender) {
        if (!Holders.isCustomer(sender)) {
            return counts.getOrDefault(sender, 0L);
        }
        long all = brokers.getOrDefault(Holders.trader(sender), 0L);
        return sum == 0 ? all : Math.min(all, sumOfSquares / sum);
    }

    /**
     * This sender's count over that of the sender of an average order. It is about 1 for a trader who has sent most of the
     * orders, or as many as everyone else, and near 0 for a quiet trader beside a busy one.
     */
    public double relativeShare(String sender) {
        return sum == 0 ? 1 : (double) sent(sender) * (double) sum / (double) sumOfSquares;
    }

    private void halve(long times) {
        for (Map<String, Long> each : List.of(counts, brokers)) {
            each.replaceAll((trader, count) -> count >> times);
            each.values().removeIf(count -> count == 0);
        }
        sum = counts.values().stream().mapToLong(count -> count).sum();
        sumOfSquares =
                counts.values().stream().mapToLong(count -> count * count).sum();
    }
}
