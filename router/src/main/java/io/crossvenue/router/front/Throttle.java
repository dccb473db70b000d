package io.crossvenue.router.front;

import io.crossvenue.core.Time;
import io.crossvenue.router.RecentShares;

/**
 * How many new orders one front may have with an overloaded shard. The rest are refused at the front, so that the leader's
 * thread is not spent on saying no. It limits nothing until the leader sheds an order, or {@link JamDetector} finds a jam.
 *
 * <p>In a flood the window follows the delay of the answers. That keeps the whole path just short of full, wherever its
 * narrowest place is, so the orders that are taken end promptly and refusals stay quick.
 *
 * <p>The window is narrower for a trader who has lately sent more than the others, and wider for one who has sent less.
 * Refused orders count too. Among hundreds of flooders, each gets no more through than a quiet trader sends.
 */
final class Throttle {
    static final long CALM_NS = 1_000 * Time.MILLIS;

    /** The leader's shedding narrows the window no further. A desk at its peak has fewer orders on one front. */
    static final int WINDOW_MIN = 32;

    /** Delay narrows it no further. */
    static final int WINDOW_MIN_FOR_DELAY = 8;

    /** Nor does delay keep one front from passing this many orders to all shards together. A cold cluster is slow at any rate. */
    static final int LEAST_PER_SEC = 200;

    /** That rate holds the window open for no more than this long's orders, since a longer wait would leave them in doubt. */
    private static final long LEAST_RATE_WAIT_NS = 1_000 * Time.MILLIS;

    /** An answer that took this much longer than the quickest of late has queued somewhere. */
    static final long QUEUEING_NS = 30 * Time.MILLIS;

    /** The quickest answer is remembered for one or two of these, so a disk that has slowed down becomes the norm. */
    static final long PERIOD_NS = 5_000 * Time.MILLIS;

    /** Each answer moves the window by this much, so it levels off where half of them have queued. */
    private static final double STEP = 0.1;

    /** An answer that queued for long takes up to so many steps. So does any answer once the flood is ebbing. */
    private static final double STEPS_MAX = 5;

    /** Delay narrows the window only while this share of attempts is refused, or a slow leader would stay throttled for good. */
    private static final double FLOODING_SHARE = 0.5;

    /** The newest attempt's weight in that share. */
    private static final double WEIGHT = 0.01;

    private final double leastPerNs;
    private final JamDetector jam;
    private RecentShares shares;
    private double refusedShare;
    private long periodBeganNs;
    private long quickestNs = LeaderCalls.PATIENCE_NS;
    private long quickestBeforeNs = LeaderCalls.PATIENCE_NS;
    private double window;
    private long refusedAtNs;

    Throttle(long nowNs, int shards) {
        leastPerNs = LEAST_PER_SEC / 1e9 / shards;
        jam = new JamDetector(nowNs, shards);
        refusedAtNs = nowNs - CALM_NS;
        periodBeganNs = nowNs;
        shares = new RecentShares(nowNs);
    }

    void leaderChanged(boolean found, long nowNs) {
        jam.leaderChanged(found, nowNs);
    }

    /** See {@link JamDetector#explained}. */
    void delayExplained() {
        jam.explained();
    }

    boolean admits(String trader, int unanswered, long nowNs) {
        jam.offered(nowNs);
        if (calm(nowNs)) {
            return true;
        }
        shares.count(trader, nowNs);
        boolean fits = unanswered * shares.relativeShare(trader) < window;
        refusedShare += WEIGHT * ((fits ? 0 : 1) - refusedShare);
        if (!fits) {
            refusedAtNs = nowNs;
        }
        return fits;
    }

    /** {@code unanswered} no longer counts the order that was shed. */
    void shed(int unanswered, long nowNs) {
        if (calm(nowNs)) {
            shares = new RecentShares(nowNs);
            window = Math.max(WINDOW_MIN, unanswered + 1);
        }
        window = Math.max(Math.min(window, WINDOW_MIN), Math.min(window - 1, unanswered));
        refusedAtNs = nowNs;
    }

    /** Orders can also queue where the leader does not see them: in its sockets, for the log, or for this thread. */
    void taken(long tookNs, int unanswered, long nowNs) {
        if (jam.answered(tookNs, nowNs) && calm(nowNs)) {
            shed(unanswered / 2, nowNs);
        }
        if (nowNs - periodBeganNs >= PERIOD_NS) {
            periodBeganNs = nowNs;
            quickestBeforeNs = quickestNs;
            quickestNs = tookNs;
        }
        quickestNs = Math.min(quickestNs, tookNs);
        double queued = (double) (tookNs - Math.min(quickestNs, quickestBeforeNs)) / QUEUEING_NS;
        boolean flooding = refusedShare > FLOODING_SHARE;
        if (queued <= 1) {
            window += flooding ? STEP : STEPS_MAX * STEP;
        } else if ((flooding || jam.isSlow())
                && window
                        > Math.max(WINDOW_MIN_FOR_DELAY, leastPerNs * (double) Math.min(tookNs, LEAST_RATE_WAIT_NS))) {
            window -= Math.min(queued, STEPS_MAX) * STEP;
        } else {
            window += STEP;
        }
    }

    /**
     * A submit has ended without making an order. A repeat or a refusal can pass the queue, so only a slow one shows the delay.
     * A quick one widens the window, or repeats would keep it full, and new orders out, for as long as they came.
     */
    void madeNoOrder(long tookNs, int unanswered, long nowNs) {
        if (tookNs >= JamDetector.SLOW_NS) {
            taken(tookNs, unanswered, nowNs);
        } else if (unanswered >= window / 2) {
            window += STEPS_MAX * STEP;
        }
    }

    boolean calm(long nowNs) {
        return nowNs - refusedAtNs >= CALM_NS;
    }
}
