package io.crossvenue.api.http;

import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.core.Refusal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What a router takes on at once, over all of its loops. Past a limit it refuses at once, and queues nothing. */
public final class Capacity {
    private final int connectionsMax;
    private final AtomicInteger connections = new AtomicInteger();
    private final Pool requests;
    private final Pool streams;
    private final Pool exports;

    public Capacity(int connectionsMax, Pool requests, Pool streams, Pool exports) {
        this.connectionsMax = connectionsMax;
        this.requests = requests;
        this.streams = streams;
        this.exports = exports;
    }

    public static Capacity standard(int connectionsMax) {
        return new Capacity(
                connectionsMax,
                new Pool("requests in flight", 8_192, 2_048),
                new Pool("streams", 20_000, 64),
                new Pool("exports", 16, 2));
    }

    /** Every call, whatever its answer, must be followed by {@link #disconnected}. */
    boolean connected() {
        return connections.incrementAndGet() <= connectionsMax;
    }

    void disconnected() {
        connections.decrementAndGet();
    }

    Pool requests() {
        return requests;
    }

    Pool streams() {
        return streams;
    }

    Pool exports() {
        return exports;
    }

    void report(Metrics metrics) {
        metrics.gauge("http.connections", "Open HTTP and WebSocket connections", connections::get);
        metrics.gauge("http.in.flight", "Requests that count against the limit", requests.taken::get);
        metrics.gauge("http.streams", "Open order streams", streams.taken::get);
    }

    /** Places that traders take and give back, with a limit for all and a smaller one for each. */
    public static final class Pool {
        private final String what;
        private final int allMax;
        private final int eachMax;
        private final AtomicInteger taken = new AtomicInteger();
        private final Map<String, AtomicInteger> takenBy = new ConcurrentHashMap<>();

        public Pool(String what, int allMax, int eachMax) {
            this.what = what;
            this.allMax = allMax;
            this.eachMax = eachMax;
        }

        /** Returns what gives the place back, or throws a {@link Refusal}. */
        Runnable take(String trader) {
            AtomicInteger own = takenBy.computeIfAbsent(trader, unused -> new AtomicInteger());
            boolean tooMany = own.incrementAndGet() > eachMax;
            boolean full = taken.incrementAndGet() > allMax;
            Runnable giveBack = () -> {
                own.decrementAndGet();
                taken.decrementAndGet();
            };
            if (tooMany || full) {
                giveBack.run();
                throw tooMany
                        ? new Refusal(
                                Refusal.Kind.TOO_FAST,
                                "a trader may have at most " + eachMax + " " + what + " on one router")
                        : new Refusal(
                                Refusal.Kind.UNAVAILABLE, "this router is at its limit of " + allMax + " " + what);
            }
            return giveBack;
        }
    }
}
