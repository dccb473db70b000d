package io.crossvenue.router.venues;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Feed;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.wire.feed.FeedClient;
import io.crossvenue.wire.feed.FeedSession;
import io.crossvenue.wire.feed.ListedTerms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one venue's books up to date on one replica. After a gap or silence it starts again from a new snapshot. */
public final class FeedReader implements FeedSession.Listener {
    private static final long CHECK_NS = 100 * Time.MILLIS;

    /** Counted in checks and not in time, so that a pause of our own does not pass for the venue's silence. */
    private static final int SILENT_CHECKS = 4;

    private static final int FIRST_BATCH_CHECKS = 100;
    private static final long REDIAL_NS = 50 * Time.MILLIS;
    private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);

    private final Host host;
    private final Loop loop;
    private final Network network;
    private final Address address;
    private final Market market;
    private final Feed feed;
    private final List<Book> subscribed = new ArrayList<>();
    private FeedSession session;
    private boolean open;
    private int checksLeft = FIRST_BATCH_CHECKS;

    public FeedReader(Host host, Loop loop, Network network, Address address, Market market, String venue) {
        this.host = host;
        this.loop = loop;
        this.network = network;
        this.address = address;
        this.market = market;
        feed = market.feed(venue);
        session = FeedClient.connect(network, loop, address, this);
        loop.schedule(CHECK_NS, this::check);
    }

    /** Asks for the books that the market has gained. Dropping one takes a new connection. */
    public void subscribe() {
        if (!open) {
            return;
        }
        if (!subscribed.stream().allMatch(market::inUse)) {
            close();
            return;
        }
        Map<Integer, String> symbols = new LinkedHashMap<>();
        Set<Book> known = new HashSet<>(subscribed);
        List<Book> books = feed.books();
        for (int key = 0; key < books.size(); key++) {
            if (!known.contains(books.get(key)) && market.inUse(books.get(key))) {
                subscribed.add(books.get(key));
                symbols.put(key, books.get(key).listing().symbol());
            }
        }
        if (!symbols.isEmpty()) {
            checksLeft = FIRST_BATCH_CHECKS;
            session.subscribe(symbols);
        }
    }

    @Override
    public void opened() {
        open = true;
        checksLeft = FIRST_BATCH_CHECKS;
        subscribe();
    }

    @Override
    public void reset(int key, FeedSession.Trading trading) {
        feed.reset(
                key,
                switch (trading) {
                    case OPEN -> Book.State.OPEN;
                    case CLOSED -> Book.State.CLOSED;
                    case UNLISTED -> Book.State.UNLISTED;
                });
    }

    @Override
    public void level(int key, boolean bid, int price, long size) {
        feed.level(key, bid, price, size);
    }

    @Override
    public void terms(int key, ListedTerms terms) {
        ListedTerms.Fee fee = terms.fee();
        feed.publish(key, new ListingTerms(terms.tick(), terms.minSize(), fee == null ? null : schedule(fee)));
    }

    @Override
    public void halted(boolean halted) {
        LOG.warn("{} says that it {}", feed.venue(), halted ? "has halted" : "trades again");
        feed.halt(halted);
    }

    @Override
    public void caughtUp(long venueMicros) {
        checksLeft = SILENT_CHECKS;
        feed.caughtUp(venueMicros);
    }

    @Override
    public void closed(String why) {
        if (feed.live()) {
            host.count(RouterEvent.FEED_BROKE);
            LOG.warn("The feed of {} broke ({}); no orders go there until it has sent new books", feed.venue(), why);
        }
        open = false;
        subscribed.clear();
        feed.broke();
        loop.schedule(REDIAL_NS, () -> session = FeedClient.connect(network, loop, address, this));
    }

    private void check() {
        if (open && --checksLeft < 0) {
            host.count(RouterEvent.FEED_SILENT);
            close();
        }
        loop.schedule(CHECK_NS, this::check);
    }

    private void close() {
        open = false;
        session.close();
    }

    private static FeeSchedule schedule(ListedTerms.Fee fee) {
        Rounding rounding = switch (fee.rounding()) {
            case FLOOR -> Rounding.DOWN;
            case HALF_UP -> Rounding.HALF_UP;
            case HALF_EVEN -> Rounding.HALF_EVEN;
            default -> Rounding.UP;
        };
        return new FeeSchedule(rates(fee.taker()), rates(fee.maker()), fee.roundToMicros(), rounding);
    }

    private static FeeRates rates(ListedTerms.Rates rates) {
        return new FeeRates(rates.quadratic(), rates.notional(), rates.flat());
    }
}
