package io.crossvenue.venuefix;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.venuefix.feed.FeedClient;
import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.feed.Trading;
import java.util.Map;
import java.util.Objects;

/** The binary feed, in the router's terms. */
final class BinaryFeedSession implements FeedSession, FeedClient.Listener {
    private final FeedSession.Listener router;
    private final FeedClient client;

    BinaryFeedSession(VenueAccess venue, FeedSession.Listener router) {
        this.router = router;
        client = FeedClient.connect(
                venue.network(),
                venue.loop(),
                Objects.requireNonNull(venue.address().feed()),
                this);
    }

    @Override
    public void subscribe(Map<Integer, String> symbolsByKey) {
        client.subscribe(symbolsByKey);
    }

    @Override
    public void pause(boolean paused) {
        client.pauseReading(paused);
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public void opened() {
        router.opened();
    }

    @Override
    public void reset(int key, Trading trading) {
        router.reset(
                key,
                switch (trading) {
                    case OPEN -> SymbolState.OPEN;
                    case CLOSED -> SymbolState.CLOSED;
                    case UNLISTED -> SymbolState.UNLISTED;
                });
    }

    @Override
    public void level(int key, boolean bid, int price, long size) {
        router.level(key, bid, price, size);
    }

    @Override
    public void terms(int key, ListedTerms terms) {
        ListedTerms.Fee fee = terms.fee();
        router.terms(key, new ListingTerms(terms.tick(), terms.minSize(), fee == null ? null : schedule(fee)));
    }

    @Override
    public void resolved(int key, int payout) {
        router.resolved(key, payout);
    }

    @Override
    public void halted(boolean halted) {
        router.halted(halted);
    }

    @Override
    public void caughtUp(long venueMicros) {
        router.caughtUp(venueMicros);
    }

    @Override
    public void closed(String why) {
        router.closed(why);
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
