package io.crossvenue.lab.policy;

import io.crossvenue.adapter.FeedSession;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.platform.Loop;
import java.util.function.BiFunction;

/** Another adapter, with an {@link Interposer} on each of its order sessions. */
record InterposingAdapter(VenueAdapter real, BiFunction<Loop, OrderSession.Listener, Interposer> interposer)
        implements VenueAdapter {

    @Override
    public String name() {
        return real.name();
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
        return interposer.apply(venue.loop(), listener).over(between -> real.openOrders(venue, shard, between));
    }

    @Override
    public FeedSession openFeed(VenueAccess venue, FeedSession.Listener listener) {
        return real.openFeed(venue, listener);
    }
}
