package io.crossvenue.lab.policy;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.SessionPace;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.venue.Guarantees;

/** Passes every call to another adapter. */
public abstract class ForwardingAdapter implements VenueAdapter {
    private final VenueAdapter real;

    protected ForwardingAdapter(VenueAdapter real) {
        this.real = real;
    }

    @Override
    public String name() {
        return real.name();
    }

    @Override
    public long sizeStepHundredths() {
        return real.sizeStepHundredths();
    }

    @Override
    public int routineReadsPerSec(int routers, int shards) {
        return real.routineReadsPerSec(routers, shards);
    }

    @Override
    public boolean ordersRunApart() {
        return real.ordersRunApart();
    }

    @Override
    public SessionPace pace() {
        return real.pace();
    }

    @Override
    public Guarantees guarantees() {
        return real.guarantees();
    }

    @Override
    public void check(VenueAddress venue) {
        real.check(venue);
    }

    @Override
    public OrderSession openOrders(VenueAccess venue, int shard, OrderSession.Listener listener) {
        return real.openOrders(venue, shard, listener);
    }

    @Override
    public FeedSession openFeed(VenueAccess venue, FeedSession.Listener listener) {
        return real.openFeed(venue, listener);
    }
}
