package io.crossvenue.router.front;

import io.crossvenue.core.Time;

/**
 * How many new orders one front may have with a leader that is shedding them. The rest are refused at the front, so that
 * the leader's thread is not spent on saying no. It limits nothing until the leader sheds, or once the flood has passed.
 *
 * <p>The window is narrower for a trader who has lately had more than the others, and wider for one who has had less.
 */
final class Throttle {
    static final long CALM_NS = 1_000 * Time.MILLIS;

    /** A desk at its peak has fewer on one front, so a flood's window does not outlive it. */
    static final int WINDOW_MIN = 16;

    /** So the window settles where the leader sheds about one order in ten. */
    private static final double GROWTH = 0.1;

    private RecentShares shares;
    private double window;
    private long refusedAtNs;

    Throttle(long nowNs) {
        refusedAtNs = nowNs - CALM_NS;
        shares = new RecentShares(nowNs);
    }

    boolean admits(String trader, int unanswered, long nowNs) {
        if (calm(nowNs)) {
            return true;
        } else if (unanswered * shares.relativeShare(trader) < window) {
            shares.count(trader, nowNs);
            return true;
        }
        refusedAtNs = nowNs;
        return false;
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

    void taken() {
        window += GROWTH;
    }

    private boolean calm(long nowNs) {
        return nowNs - refusedAtNs >= CALM_NS;
    }
}
