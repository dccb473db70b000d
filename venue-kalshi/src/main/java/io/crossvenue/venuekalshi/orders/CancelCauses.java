package io.crossvenue.venuekalshi.orders;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.markets.FeedFacts;
import io.crossvenue.venuekalshi.markets.KalshiMarket;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for the cause of a cancel that Kalshi does not explain, before the router hears of it. Another session may have
 * triggered the order's group, or its market may have closed or been reactivated. The router takes any other for a person's, and may stop the desk.
 */
final class CancelCauses {
    private static final long READ_AGAIN_NS = 300 * Time.MILLIS;
    private static final int TICKERS_PER_READ = 100;

    /** Any further report is dropped, and the router finds it in a list. */
    private static final int WAITING_MAX = 10_000;

    private final Loop loop;
    private final AccountReads reads;
    private final OrderGroups groups;
    private final Set<Doubt> waiting = new LinkedHashSet<>();
    private final FeedFacts ofFeed;

    /** Kept apart, since a cached read must not undo what the feed has heard. */
    private final FeedFacts ofReads = new FeedFacts();

    private long lastRead;
    private boolean reading;

    private static final class Doubt {
        final Set<String> unreadTickers;
        final Runnable then;

        Doubt(List<String> tickers, Runnable then) {
            unreadTickers = new LinkedHashSet<>(tickers);
            this.then = then;
        }
    }

    CancelCauses(Loop loop, AccountReads reads, OrderGroups groups, FeedFacts ofFeed) {
        this.ofFeed = ofFeed;
        this.loop = loop;
        this.reads = reads;
        this.groups = groups;
    }

    /** Why the order's market cancelled it, in the router's words, or that this is unexplained. */
    String reason(KalshiOrder order) {
        if (ofFeed.hasClosed(order.ticker()) || ofReads.hasClosed(order.ticker())) {
            return "closed";
        }
        return ofFeed.endedByAPause(order.ticker(), order.createdMicros(), order.updatedMicros())
                ? "halted"
                : VenueReport.Found.UNEXPLAINED;
    }

    boolean mayYetShowAClose(KalshiOrder order) {
        return FeedFacts.mayLackACloseAt(order.updatedMicros(), reads.nowMicros());
    }

    /** Runs the task once the groups and these markets have been read anew, or at once if there are no markets. */
    void lookUp(List<String> tickers, Runnable then) {
        if (tickers.isEmpty()) {
            then.run();
        } else if (waiting.size() < WAITING_MAX) {
            waiting.add(new Doubt(tickers, then));
            if (!reading) {
                read();
            }
        }
    }

    private void read() {
        reading = !waiting.isEmpty() && !reads.pool.isClosed();
        long read = ++lastRead;
        if (!reading) {
            return;
        }
        List<Doubt> asked = List.copyOf(waiting);
        List<String> tickers = asked.stream()
                .flatMap(doubt -> doubt.unreadTickers.stream())
                .distinct()
                .limit(TICKERS_PER_READ)
                .toList();
        String uri = RestPool.uri("/markets", "tickers", String.join(",", tickers), "limit", TICKERS_PER_READ);
        Loop.Timer again = loop.schedule(READ_AGAIN_NS, this::read);
        groups.read(() -> reads.get(uri, "markets", failure -> {}, body -> {
            body.path("markets").forEach(json -> ofReads.learn(KalshiMarket.asOf(json, reads.nowMicros())));
            for (Doubt doubt : asked) {
                doubt.unreadTickers.removeAll(tickers);
                if (doubt.unreadTickers.isEmpty() && waiting.remove(doubt)) {
                    doubt.then.run();
                }
            }
            if (read == lastRead) {
                again.cancel();
                read();
            }
        }));
    }
}
