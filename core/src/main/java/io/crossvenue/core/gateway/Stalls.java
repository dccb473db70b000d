package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;

/**
 * Tells a stall from a delay that lasts. One stall holds up many messages, and so sets the high quantiles long after it
 * is over. A child that a {@code deadline} venue loses holds its size for as long as was allowed for its commit and its
 * trip, so that allowance must leave the stall out.
 */
public final class Stalls {
    private static final long SLOW_NS = 250 * Time.MILLIS;

    private final int quickToForget;
    private boolean everQuick;
    private int quickInARow;
    private boolean stalled;
    private long firstEndedNs;
    private boolean recurs;

    /** So many quick samples in a row show that the slow ones are over. */
    public Stalls(int quickToForget) {
        this.quickToForget = quickToForget;
    }

    public void add(long tookNs, long nowNs) {
        if (tookNs <= SLOW_NS) {
            everQuick = true;
            if (stalled && ++quickInARow == quickToForget) {
                stalled = false;
                recurs = false;
            }
            return;
        }
        quickInARow = 0;
        if (!stalled) {
            stalled = true;
            firstEndedNs = nowNs;
        } else if (nowNs - tookNs - firstEndedNs >= 0) {
            recurs = true;
        }
    }

    /** A slow quantile counts in full if nothing has been quick, or if one slow sample began after another had ended. */
    public long discounted(long quantileNs) {
        return everQuick && !recurs ? Math.min(quantileNs, SLOW_NS) : quantileNs;
    }
}
