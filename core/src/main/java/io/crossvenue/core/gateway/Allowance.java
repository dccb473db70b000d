package io.crossvenue.core.gateway;

/**
 * How long to allow for a delay, such as a commit or a trip to a venue. It backs off much as TCP's timeout does: it doubles
 * when it proves too short, and comes down again when far less is needed. One stall holds up many messages and counts once.
 */
final class Allowance {
    /** So many in a row must need under half of it before it comes down. */
    private static final int QUICK_TO_LOWER = 8;

    private final long leastNs;
    private long allowedNs;
    /** What was allowed before the last delay exceeded it; 0 if that delay was within it. */
    private long exceededNs;

    private long raisedAtNs;
    private int quick;
    private long slowestQuickNs;

    Allowance(long firstNs, long leastNs) {
        this.leastNs = leastNs;
        allowedNs = firstNs;
    }

    long ns() {
        return allowedNs;
    }

    /**
     * Takes in a delay that has just ended. If it is too long, and began after the last long one had ended, then the delay
     * lasts and is no stall. It is then allowed for at once, since doubling could take many more tries.
     *
     * @return whether it has proved to last
     */
    boolean observe(long beganNs, long nowNs) {
        long tookNs = nowNs - beganNs;
        if (tookNs <= (exceededNs == 0 ? allowedNs : exceededNs)) {
            exceededNs = 0;
            lowerIfQuick(tookNs);
            return false;
        }
        quick = 0;
        if (exceededNs == 0) {
            exceededNs = allowedNs;
            raisedAtNs = nowNs;
            allowedNs *= 2;
            return false;
        } else if (beganNs - raisedAtNs < 0) {
            return false;
        }
        exceededNs = 0;
        allowedNs = Math.max(allowedNs, withMargin(tookNs));
        return true;
    }

    private void lowerIfQuick(long tookNs) {
        slowestQuickNs = quick == 0 ? tookNs : Math.max(slowestQuickNs, tookNs);
        quick = tookNs < allowedNs / 2 ? quick + 1 : 0;
        if (quick == QUICK_TO_LOWER) {
            quick = 0;
            allowedNs = Math.max(leastNs, withMargin(slowestQuickNs));
        }
    }

    private static long withMargin(long ns) {
        return ns * 3 / 2;
    }
}
