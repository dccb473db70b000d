package io.crossvenue.api;

import java.util.HashMap;
import java.util.Map;

/** Bytes that a router holds for its clients, with a limit for all of them and a smaller one for each. Any thread may use it. */
public final class ByteBudget {
    private final long allMax;
    private final long eachMax;
    private final Map<String, Long> heldFor = new HashMap<>();
    private long held;

    public ByteBudget(long allMax, long eachMax) {
        this.allMax = allMax;
        this.eachMax = eachMax;
    }

    /** Returns whether there was room. The last charge may pass a limit, so no one answer is too large by itself. */
    public synchronized boolean charge(String owner, long bytes) {
        long own = heldFor.getOrDefault(owner, 0L);
        // Its limit shrinks with what the others hold, so a few who take all that they may still leave room.
        double leftByOthers = (double) (allMax - (held - own)) / (double) allMax;
        if ((double) own >= (double) eachMax * leftByOthers) {
            return false;
        }
        held += bytes;
        heldFor.merge(owner, bytes, Long::sum);
        return true;
    }

    public synchronized void refund(String owner, long bytes) {
        held -= bytes;
        heldFor.computeIfPresent(owner, (name, own) -> own == bytes ? null : own - bytes);
    }

    public synchronized long held() {
        return held;
    }
}
