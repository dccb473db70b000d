package io.crossvenue.api.http;

import io.crossvenue.api.ByteBudget;
import io.crossvenue.api.StreamBacklog;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.platform.real.PendingConnections;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** What a router takes on at once, over all of its loops. Past a limit it refuses at once, and queues nothing. */
public final class Capacity {
    /** Of the connections, one in this many is kept for operators, and as many again for newcomers. */
    private static final int KEPT = 10;
    /** More would stand empty, while the traders of a lost router found no room. */
    private static final int KEPT_MAX = 500;

    /** Of the traders' places past the first thousand, one in this many is only for the connections that each trader needs. */
    private static final int FOR_NEEDED = 8;

    private static final int NEVER_KEPT = 1_000;

    private final Pool traders;
    private final Pool operators;
    private final SpareConnections spares = new SpareConnections();
    /** The traders' and the operators' places together. */
    private final int seatsMax;

    private final PendingConnections pendingConnections;
    private final ConnectionWatch.Patience patience;
    private final Pool requests;
    private final Pool streams;
    private final Pool exports;
    private final Pool operatorExports = new Pool("exports", 4, 2);
    private final Pool dropCopies = new Pool("streams of the whole desk", 8, 4);
    private final Pool bookStreams = new Pool("book streams", 10_000, 64);
    private final Pool searches = new Pool("searches of orders", 64, 8);
    private final Pool reports = new Pool("execution reports", 4, 2);
    private final Pool ownReports = new Pool("traders' execution reports", 2, 1);
    private final ByteBudget unreadRequests;
    private final ByteBudget unreadAnswers;
    private final ByteBudget unreadOrders = StreamBacklog.newBudget();
    private final ByteBudget unsentFrames = StreamBacklog.newBudget();

    Capacity(int connectionsMax, ConnectionWatch.Patience patience, Pool requests, Pool streams, Pool exports) {
        int kept = Math.max(1, Math.min(KEPT_MAX, connectionsMax / KEPT));
        int shared = connectionsMax - 2 * kept;
        traders =
                new Pool("connections", shared, Math.max(1, shared / 2), Math.max(0, shared - NEVER_KEPT) / FOR_NEEDED);
        operators = new Pool("operators' connections", kept, kept);
        seatsMax = shared + kept;
        pendingConnections = new PendingConnections(() -> Math.max(kept, connectionsMax - seated()));
        this.patience = patience;
        this.requests = requests;
        this.streams = streams;
        this.exports = exports;
        // Both are in direct memory, of which a JVM allows as much as it has heap.
        long memory = Runtime.getRuntime().maxMemory();
        unreadRequests = new ByteBudget(memory / 8, memory / 32);
        unreadAnswers = new ByteBudget(memory / 4, memory / 16);
    }

    public static Capacity standard(int connectionsMax) {
        return new Capacity(
                connectionsMax,
                ConnectionWatch.Patience.STANDARD,
                new Pool("requests in flight", 8_192, 2_048),
                new Pool("streams", 20_000, 64),
                new Pool("exports", 16, 2));
    }

    /** Connections that have shown no key. They have whatever room the others leave. */
    PendingConnections pendingConnections() {
        return pendingConnections;
    }

    ConnectionWatch.Patience patience() {
        return patience;
    }

    /**
     * Returns what gives the place back, or throws a {@link Refusal}.
     *
     * @param displacesSpare whether a spare connection is closed for it, if no place is free
     */
    Runnable admit(Channel channel, SpareConnections.Connection connection, Trader trader, boolean displacesSpare) {
        Runnable giveBack =
                trader.operator() ? operators.take(trader.name()) : seatTrader(connection, trader, displacesSpare);
        pendingConnections.leave(channel);
        return giveBack;
    }

    private Runnable seatTrader(SpareConnections.Connection connection, Trader trader, boolean displacesSpare) {
        Runnable giveBack =
                traders.take(trader.name(), traders.mostFor(trader), () -> displacesSpare && roomForStream());
        spares.add(connection, trader.name());
        return () -> {
            spares.remove(connection);
            giveBack.run();
        };
    }

    /** A trader who moves here opens connections for repeats too, and those that come first must not cost the stream its kept place. */
    private boolean roomForStream() {
        return closeSpare() || traders.taken.get() <= traders.allMax;
    }

    /** The spare keeps its file until its own loop has closed it. Meanwhile the newcomer has one that no operator is using. */
    private boolean closeSpare() {
        // The newcomer is already counted.
        SpareConnections.Connection spare = seated() <= seatsMax ? spares.take() : null;
        if (spare != null) {
            spare.closeWhenIdle();
        }
        return spare != null;
    }

    private int seated() {
        return traders.taken.get() + operators.taken.get();
    }

    Pool requests() {
        return requests;
    }

    Pool streams() {
        return streams;
    }

    Pool dropCopies() {
        return dropCopies;
    }

    Pool bookStreams() {
        return bookStreams;
    }

    Pool searches() {
        return searches;
    }

    Pool reports() {
        return reports;
    }

    /** Apart from operators' reports, so that traders cannot keep those out. */
    Pool ownReports() {
        return ownReports;
    }

    Pool exports() {
        return exports;
    }

    /** For the whole desk's fills, so that traders' exports cannot keep an operator's out. */
    Pool operatorExports() {
        return operatorExports;
    }

    /** Pipelined requests that wait their turn, and large bodies. */
    ByteBudget unreadRequests() {
        return unreadRequests;
    }

    /** Answers that their sockets have no room for. Connections with no key share one owner, whose name is empty. */
    ByteBudget unreadAnswers() {
        return unreadAnswers;
    }

    /** Orders that wait in streams. */
    ByteBudget unreadOrders() {
        return unreadOrders;
    }

    /** What streams of orders and books have written, and their sockets have no room for. */
    ByteBudget unsentFrames() {
        return unsentFrames;
    }

    void report(Metrics metrics) {
        metrics.gauge(
                "http.connections", "Open HTTP and WebSocket connections", () -> seated() + pendingConnections.size());
        metrics.gauge("http.in.flight", "Requests that count against the limit", requests.taken::get);
        metrics.gauge("http.streams", "Open order streams", streams.taken::get);
        metrics.gauge("http.book.streams", "Open book streams", bookStreams.taken::get);
    }

    /** Places that traders take and give back, with a limit for all and a smaller one for each. */
    public static final class Pool {
        private final String what;
        private final int allMax;
        private final int eachMax;
        private final int forNeeded;
        private final AtomicInteger taken = new AtomicInteger();
        private final Map<String, AtomicInteger> takenBy = new ConcurrentHashMap<>();

        public Pool(String what, int allMax, int eachMax) {
            this(what, allMax, eachMax, 0);
        }

        /** @param forNeeded are kept from traders who have all that they need, since slow answers make each open more */
        private Pool(String what, int allMax, int eachMax, int forNeeded) {
            this.forNeeded = forNeeded;
            this.what = what;
            this.allMax = allMax;
            this.eachMax = eachMax;
        }

        /** Returns what gives the place back, or throws a {@link Refusal}. */
        Runnable take(String trader) {
            return take(trader, eachMax, () -> false);
        }

        /** The same, but a broker speaks for many, so it may have three quarters of all places. */
        Runnable take(Trader trader) {
            return take(trader.name(), mostFor(trader), () -> false);
        }

        private int mostFor(Trader trader) {
            return trader.broker() ? Math.max(eachMax, allMax / 4 * 3) : eachMax;
        }

        /** @param makeRoom is called if the pool is full, and returns whether another holder will leave */
        private Runnable take(String trader, int ownMax, BooleanSupplier makeRoom) {
            AtomicInteger own = takenBy.computeIfAbsent(trader, unused -> new AtomicInteger());
            int held = own.incrementAndGet();
            int limit = held > SpareConnections.NEEDED_BY_EACH ? allMax - forNeeded : allMax;
            boolean tooMany = held > ownMax;
            boolean full = taken.incrementAndGet() > limit;
            Runnable giveBack = () -> {
                own.decrementAndGet();
                taken.decrementAndGet();
            };
            if (tooMany || (full && !makeRoom.getAsBoolean())) {
                giveBack.run();
                throw tooMany
                        ? new Refusal(
                                RefusalCode.TOO_MANY,
                                "a trader may have at most " + ownMax + " " + what + " on one router")
                        : new Refusal(RefusalCode.NO_CAPACITY, "this router is at its limit of " + limit + " " + what);
            }
            return giveBack;
        }
    }
}
