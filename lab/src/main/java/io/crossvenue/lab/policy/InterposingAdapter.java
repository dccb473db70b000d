package io.crossvenue.lab.policy;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.platform.Loop;
import java.util.function.BiFunction;

/** Another adapter, with an {@link Interposer} on each of its order sessions. */
final class InterposingAdapter extends ForwardingAdapter {
    private final BiFunction<Loop, OrderSession.Listener, Interposer> interposer;

    InterposingAdapter(VenueAdapter real, BiFunction<Loop, OrderSession.Listener, Interposer> interposer) {
        super(real);
        this.interposer = interposer;
    }

    @Override
    public OrderSession openOrders(VenueAccess venue, int shard, OrderSession.Listener listener) {
        return interposer.apply(venue.loop(), listener).over(between -> super.openOrders(venue, shard, between));
    }
}
