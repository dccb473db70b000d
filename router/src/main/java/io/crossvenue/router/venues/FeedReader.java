package io.crossvenue.router.venues;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.market.VenueBooks;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.RouterEvent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one venue's books up to date on one replica. After a gap or silence it starts again from a new snapshot. A leader
 * reads each packet as it comes. A follower reads all that has come, a hundred times a second.
 */
public final class FeedReader {
    private static final long CHECK_NS = 100 * Time.MILLIS;

    /** Counted in checks and not in time, so that a pause of our own does not pass for the venue's silence. */
    private static final int SILENT_CHECKS = 4;

    private static final int FIRST_BATCH_CHECKS = 100;
    private static final int DROPPED_TOLERATED = 1_000;
    private static final long REDIAL_NS = 50 * Time.MILLIS;
    private static final long FOLLOWER_READS_EVERY_NS = 10 * Time.MILLIS;

    /** A turn reads only so much of a socket. After this many changes and batches more may be waiting, so it reads on. */
    private static final int MAY_BE_BEHIND = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);

    private final Host host;
    private final Loop loop;
    private final Function<FeedSession.Listener, FeedSession> dial;
    private final VenueBooks feed;
    private Connection current;
    private boolean renewing;
    private boolean leading;

    /** The keys below this one have been asked for on this connection. */
    private int subscribed;

    private int checksLeft = FIRST_BATCH_CHECKS;

    public FeedReader(
            Host host, Loop loop, Function<FeedSession.Listener, FeedSession> dial, Market market, String venue) {
        this.host = host;
        this.loop = loop;
        this.dial = dial;
        feed = market.feed(venue);
        current = new Connection();
        loop.schedule(CHECK_NS, this::check);
    }

    /**
     * Asks for the books that the market has gained. Only a new connection ends a subscription, and that stops trading at
     * the venue for a moment, so it waits until most subscriptions are unused.
     */
    public void subscribe() {
        if (!current.open) {
            return;
        }
        List<@Nullable Book> books = feed.books();
        if (feed.dropped() > Math.max(DROPPED_TOLERATED, books.size() / 2)) {
            LOG.info("Reconnecting to the feed of {}, to drop {} replaced symbols", feed.venue(), feed.dropped());
            renewing = true;
            current.close();
            return;
        }
        Map<Integer, String> symbols = new LinkedHashMap<>();
        for (; subscribed < books.size(); subscribed++) {
            Book book = books.get(subscribed);
            if (book != null) {
                symbols.put(subscribed, book.listing().symbol());
            }
        }
        if (!symbols.isEmpty()) {
            checksLeft = FIRST_BATCH_CHECKS;
            current.session.subscribe(symbols);
        }
    }

    /** What has waited is read in the loop's next turn, which is before any venue can have answered a logon. */
    public void leading(boolean now) {
        leading = now;
        current.resume();
    }

    private void check() {
        if (current.open && --checksLeft < 0) {
            host.count(RouterEvent.FEED_SILENT);
            current.close();
        }
        loop.schedule(CHECK_NS, this::check);
    }

    /** An adapter's own threads may hand events over after either end has closed. Those must not reach the books. */
    private final class Connection implements FeedSession.Listener {
        private final FeedSession session = dial.apply(this);
        private boolean open;
        private boolean ended;
        private boolean resting;
        private long heardSinceRest;

        @Override
        public void opened() {
            if (!ended) {
                open = true;
                checksLeft = FIRST_BATCH_CHECKS;
                subscribe();
            }
        }

        @Override
        public void reset(int key, FeedSession.SymbolState state) {
            if (open) {
                heardSinceRest++;
                feed.reset(
                        key,
                        switch (state) {
                            case OPEN -> Book.State.OPEN;
                            case CLOSED -> Book.State.CLOSED;
                            case UNLISTED -> Book.State.UNLISTED;
                        });
            }
        }

        @Override
        public void level(int key, boolean bid, int price, long size) {
            if (open) {
                heardSinceRest++;
                feed.level(key, bid, price, size);
            }
        }

        @Override
        public void terms(int key, ListingTerms terms) {
            if (open) {
                feed.publish(key, terms);
            }
        }

        @Override
        public void halted(boolean halted) {
            if (open) {
                LOG.warn("{} says that it {}", feed.venue(), halted ? "has halted" : "trades again");
                feed.halt(halted);
            }
        }

        @Override
        public void caughtUp(long venueMicros) {
            if (open) {
                checksLeft = SILENT_CHECKS;
                heardSinceRest++;
                feed.caughtUp(venueMicros);
                if (!leading && !resting) {
                    resting = true;
                    loop.execute(this::rest); // Once the rest of this read has been heard.
                }
            }
        }

        /** All of a loop's feeds wake together. */
        private void rest() {
            resting &= heardSinceRest < MAY_BE_BEHIND;
            heardSinceRest = 0;
            if (open && resting) {
                session.pause(true);
                loop.schedule(
                        FOLLOWER_READS_EVERY_NS - Math.floorMod(loop.nowNs(), FOLLOWER_READS_EVERY_NS), this::resume);
            }
        }

        void resume() {
            if (open && resting) {
                resting = false;
                session.pause(false);
            }
        }

        @Override
        public void closed(String why) {
            if (ended) {
                return;
            }
            ended = true;
            open = false;
            if (feed.live() && !renewing) {
                host.count(RouterEvent.FEED_BROKE);
                LOG.warn(
                        "The feed of {} broke ({}); no orders go there until it has sent new books", feed.venue(), why);
            }
            renewing = false;
            subscribed = 0;
            feed.broke();
            loop.schedule(REDIAL_NS, () -> current = new Connection());
        }

        /** It does not wait for the adapter, whose threads may be the very thing that is stuck. */
        void close() {
            open = false;
            session.close();
            loop.execute(() -> closed("closed by this end"));
        }
    }
}
