package acme;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.venue.Guarantees;

/**
 * An adapter for Acme, a make-believe venue that speaks lines of words over TCP and charges no fees. Prices are in
 * ten-thousandths of a dollar. Each line from Acme has its time, in microseconds, as the second word.
 *
 * <pre>
 * LOGON name                                    WELCOME time, then TIME time every 100 ms
 * NEW id symbol BUY|SELL price size IOC|GTC|POST  ORDER time id 0 state filled [execId price size]...
 * CANCEL id                                     the same
 * STATUS id queryId                             the same with the queryId, or UNKNOWN time id queryId
 * WATCH symbol                                  BOOK time symbol [BID|ASK price size]..., and again on each change
 * </pre>
 */
public final class AcmeAdapter implements VenueAdapter {
    @Override
    public String name() {
        return "acme";
    }

    /** Claim only what the venue documents. With nothing claimed, the router never takes "unknown" for final. */
    @Override
    public long sizeStepHundredths() {
        return Sizes.ONE;
    }

    @Override
    public Guarantees guarantees() {
        return Guarantees.NONE;
    }

    @Override
    public void check(VenueAddress venue) {
        if (venue.orders() == null) {
            throw new IllegalArgumentException("orders is missing; Acme has its books there too");
        }
    }

    @Override
    public OrderSession openOrders(VenueAccess venue, int shard, OrderSession.Listener listener) {
        AcmeOrders session = new AcmeOrders(venue.logonName() + "-" + shard, listener);
        session.dial(venue);
        return session;
    }

    @Override
    public FeedSession openFeed(VenueAccess venue, FeedSession.Listener listener) {
        AcmeFeed session = new AcmeFeed(listener);
        session.dial(venue);
        return session;
    }
}
