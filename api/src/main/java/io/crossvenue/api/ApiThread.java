package io.crossvenue.api;

import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import java.util.random.RandomGenerator;

/** One API thread and its view of the cluster. A request or session stays on the thread that accepted it. */
public record ApiThread(Loop loop, Front front, ReadClock readClock) {
    /** Any thread may make it. */
    public ApiThread(Loop loop, Front front, RandomGenerator random) {
        this(loop, front, new ReadClock(loop, front::clockMicros, random));
    }
}
