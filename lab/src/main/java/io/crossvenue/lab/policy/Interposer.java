package io.crossvenue.lab.policy;

import io.crossvenue.platform.Loop;
import io.crossvenue.wire.orders.OrderSession;
import io.crossvenue.wire.orders.Request;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sits between a router and its connection to a venue. The router has no switch that would make it break a safety rule,
 * so an unsafe policy does it here, behind its back.
 */
abstract class Interposer implements OrderSession, OrderSession.Listener {
    final Loop loop;
    final Listener router;
    private @Nullable OrderSession venue;

    Interposer(Loop loop, Listener router) {
        this.loop = loop;
        this.router = router;
    }

    final OrderSession over(Function<Listener, OrderSession> dial) {
        venue = dial.apply(this);
        return this;
    }

    final boolean open() {
        return venue != null;
    }

    final void write(Request request) {
        if (venue != null) {
            venue.send(request);
        }
    }

    @Override
    public final void flush() {
        if (venue != null) {
            venue.flush();
        }
    }

    @Override
    public final void close() {
        if (venue != null) {
            venue.close();
            venue = null;
        }
    }

    @Override
    public final void loggedOn(long venueMicros) {
        router.loggedOn(venueMicros);
    }

    @Override
    public final void heartbeat(long venueMicros) {
        router.heartbeat(venueMicros);
    }

    @Override
    public final void closed(String why) {
        venue = null;
        router.closed(why);
    }
}
