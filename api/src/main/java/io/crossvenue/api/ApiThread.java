package io.crossvenue.api;

import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;

/** One API thread and its view of the cluster. A request or session stays on the thread that accepted it. */
public record ApiThread(Loop loop, Front front) {}
