package io.crossvenue.platform;

/**
 * How old the newest message from someone may be, by the clock. A loop that was paused or starved reads messages that
 * came long before. So each is dated by the tick before the last, since the loop reads its input between any two ticks.
 */
public final class LastHeard {
    private final Loop loop;
    private long tickNs;
    private long tickBeforeNs;
    private long heardNs;

    /** Begins as if a message had just come. */
    public LastHeard(Loop loop) {
        this.loop = loop;
        tickNs = loop.nowNs();
        tickBeforeNs = tickNs;
        heardNs = tickNs;
    }

    /** Call it from a timer whose period is far shorter than the ages that matter. */
    public void tick() {
        tickBeforeNs = tickNs;
        tickNs = loop.nowNs();
    }

    public void heard() {
        heardNs = tickBeforeNs;
    }

    public boolean isWithin(long ageNs) {
        return loop.nowNs() - heardNs <= ageNs;
    }
}
