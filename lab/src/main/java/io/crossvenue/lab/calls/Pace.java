package io.crossvenue.lab.calls;

import java.util.concurrent.locks.LockSupport;

/** Even moments from now on. One that has been missed is still given. */
final class Pace {
    private final long startNs = System.nanoTime();
    private final int perSec;
    private long given;

    Pace(int perSec) {
        this.perSec = perSec;
    }

    /** Sleeps until the next one, and returns it. */
    long awaitNext() {
        long dueNs = startNs + given++ * 1_000_000_000L / perSec;
        while (dueNs - System.nanoTime() > 0) {
            LockSupport.parkNanos(dueNs - System.nanoTime());
        }
        return dueNs;
    }

    double elapsedSec() {
        return (System.nanoTime() - startNs) / 1e9;
    }
}
