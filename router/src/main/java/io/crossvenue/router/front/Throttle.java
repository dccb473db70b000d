package io.crossvenue.router.front;

import io.crossvenue.core.Time;

/**
 * How many new orders one front may have with a leader that is shedding them. The rest are refused at the front, so that
 * the leader's thread is not spent on saying no. It limits nothing until the leader sheds, or once the flood has passed.
 */
final class Throttle {
    static final long CALM_NS = 1_000 * Time.MILLIS;

    /** A desk at its peak has fewer on one front, even with a slow leader, so a flood's window does not outlive it. */
    static final int WINDOW_MIN = 32;

    /** So the window settles where the leader sheds about one order in ten. */
    private static final double GROWTH = 0.1;

    private double window;
    private long refusedAtNs;

    Throttle(long nowNs) {
        refusedAtNs = nowNs - CALM_NS;
    }

    boolean admits(int unanswered, long nowNs) {
        if (calm(nowNs) || unanswered < window) {
            return true;
        }
        refusedAtNs = nowNs;
        return false;
    }

    /** {@code unanswered} no longer counts the order that was shed. */
    void shed(int unanswered, long nowNs) {
        window = Math.max(WINDOW_MIN, calm(nowNs) ? unanswered : Math.min(window - 1, unanswered));
        refusedAtNs = nowNs;
    }

    void taken() {
        window += GROWTH;
    }

    private boolean calm(long nowNs) {
        return nowNs - refusedAtNs >= CALM_NS;
    }
}
