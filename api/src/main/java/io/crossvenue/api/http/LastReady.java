package io.crossvenue.api.http;

import io.crossvenue.core.Time;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's last finding that its router is ready. A check takes several turns of several threads, and a flood makes turns long.
 * Clients would take the wait for a dead router, and add their handshakes and repeats to the flood.
 */
final class LastReady {
    static final long GOOD_FOR_NS = 1_000 * Time.MILLIS;

    /** A check this slow shows a busy router, even before any shard is flooded. */
    static final long SLOW_NS = 30 * Time.MILLIS;

    private final LongSupplier nowNs;
    private @Nullable HttpAnswer ready;
    private long askedNs;
    private long busyUntilNs;

    LastReady(LongSupplier nowNs) {
        this.nowNs = nowNs;
        busyUntilNs = nowNs.getAsLong();
    }

    /** The check is always made, and must end on this thread. In a hurry, or soon after a slow check, a recent "ready" is given without waiting for it. */
    CompletableFuture<HttpAnswer> answer(boolean hurry, Supplier<CompletableFuture<HttpAnswer>> check) {
        long beganNs = nowNs.getAsLong();
        CompletableFuture<HttpAnswer> checked = check.get().whenComplete((found, failure) -> {
            ready = failure == null && found.status() == 200 ? found : null;
            askedNs = beganNs;
            long endedNs = nowNs.getAsLong();
            busyUntilNs = endedNs - beganNs >= SLOW_NS ? endedNs + GOOD_FOR_NS : busyUntilNs;
        });
        boolean busy = hurry || beganNs - busyUntilNs < 0;
        return busy && ready != null && beganNs - askedNs < GOOD_FOR_NS ? ready.now() : checked;
    }
}
