package io.crossvenue.api;

import io.crossvenue.api.audit.AuditTrail;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import java.util.random.RandomGenerator;

/** One API thread and its view of the cluster. A request or session stays on the thread that accepted it. */
public record ApiThread(Loop loop, Front front, ReadClock readClock, AuditTrail audit) {
    /** Any thread may make it. */
    public ApiThread(Loop loop, Front front, RandomGenerator random) {
        this(loop, front, new ReadClock(loop, front::clockMicros, random), AuditTrail.NONE);
    }

    public ApiThread with(AuditTrail trail) {
        return new ApiThread(loop, front, readClock, trail);
    }

    /** Whether it is ready, or too far behind to know. Taking a busy thread for one that is cut off would move its traders. */
    public boolean serves() {
        return front.ready() || (front.knowsKeys() && readClock.isBehind());
    }
}
