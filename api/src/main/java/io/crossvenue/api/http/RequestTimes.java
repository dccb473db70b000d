package io.crossvenue.api.http;

import io.crossvenue.api.metrics.Metrics;
import io.micrometer.core.instrument.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** How long one operation's requests take on one API thread, by their status. */
final class RequestTimes {
    private final Map<Integer, Timer> timers = new HashMap<>();
    private final Function<Integer, Timer> newTimer;

    RequestTimes(Metrics metrics, String operation) {
        newTimer = status -> metrics.requests(operation, status);
    }

    void record(int status, long tookNs) {
        timers.computeIfAbsent(status, newTimer).record(tookNs, TimeUnit.NANOSECONDS);
    }
}
