package io.crossvenue.router.front;

import io.crossvenue.core.Time;
import io.crossvenue.router.RecentShares;

/**
 * How many new orders one front may have with a leader that is shedding them. The rest are refused at the front, so that
 * the leader's thread is not spent on saying no. It limits nothing until the leader sheds, or once the flood has passed.
 *
 * <p>The window is narrower for a trader who has lately sent more than the others, and wider for one who has sent less.
 * Refused orders count too. Among hundreds of flooders, each gets no more through than a quiet trader sends.
 */
final class Throttle {
    static final long CALM_NS = 1_000 * Time.MILLIS;

    /** A desk at its peak has fewer on one front, so a flood's window does not outlive it. */
    static final int WINDOW_MIN = 32;

    /** Much delay is the network's or the disk's, which a narrower window than this does not shorten. */
    static final int WINDOW_MIN_FOR_DELAY = 64;

    /** So the window levels off where the leader sheds about one order in ten. */
    private static final double GROWTH = 0.1;

    /** The window also narrows with each answer that took this much longer than the quickest of late. */
    static final long QUEUEING_NS = 20 * Time.MILLIS;

    /** The quickest answer is remembered for one or two of these, so a disk that has slowed down becomes the norm. */
    static final long PERIOD_NS = 5_000 * Time.MILLIS;

    /** Delay narrows the window only while this share of orders is refused, or a slow leader would stay throttled for good. */
    private static final double MOSTLY = 2.0 / 3;

    /** The newest order's weight in that share. */
    private static final double WEIGHT = 0.01;

    private RecentShares shares;
    private double refusedShare;
    private long periodBeganNs;
    private long quickestNs = LeaderCalls.PATIENCE_NS;
    private long quickestBeforeNs = LeaderCalls.PATIENCE_NS;
    private double window;
    private long refusedAtNs;

    Throttle(long nowNs) {
        refusedAtNs = nowNs - CALM_NS;
        periodBeganNs = nowNs;
        shares = new RecentShares(nowNs);
    }

    boolean admits(String trader, int unanswered, long nowNs) {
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
            window = unanswered + 1;
        }
        window = Math.max(WINDOW_MIN, Math.min(window - 1, unanswered));
        refusedAtNs = nowNs;
    }

    /** Orders can also queue where the leader does not see them: in its sockets, for the log, or for this thread. */
    void taken(long tookNs, long nowNs) {
        if (nowNs - periodBeganNs >= PERIOD_NS) {
            periodBeganNs = nowNs;
            quickestBeforeNs = quickestNs;
            quickestNs = tookNs;
        }
        quickestNs = Math.min(quickestNs, tookNs);
        boolean queued = refusedShare > MOSTLY && tookNs > Math.min(quickestNs, quickestBeforeNs) + QUEUEING_NS;
        window += queued && window > WINDOW_MIN_FOR_DELAY ? -GROWTH : GROWTH;
    }

    boolean calm(long nowNs) {
        return nowNs - refusedAtNs >= CALM_NS;
    }
}
