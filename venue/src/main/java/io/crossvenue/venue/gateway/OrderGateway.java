package io.crossvenue.venue.gateway;

import io.crossvenue.platform.Connection;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.StatusStore;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;

/** The venue's order connections, and the events that strike all of them. */
public final class OrderGateway {
    private static final int CONNECTIONS_MAX = 1024;
    private static final int RESEND_MESSAGES = 1000;

    final Sessions sessions;
    final RequestPath requests;
    final Recorder recorder;
    private final Context context;
    private final Engine engine;
    private final Set<OrderLink> links = new LinkedHashSet<>();
    /** Only what had been read before the stall began. */
    private final Deque<Runnable> held = new ArrayDeque<>();

    private long lastNumber = VenueChild.NO_CONNECTION;
    private boolean stalled;

    public OrderGateway(Context context, Sessions sessions, Engine engine, Recorder recorder, ReplyPath replies) {
        this.context = context;
        this.sessions = sessions;
        this.engine = engine;
        this.recorder = recorder;
        requests = new RequestPath(context, this, engine, new StatusStore(context, engine, recorder), replies);
    }

    public Connection.Handler accept() {
        return new OrderLink(context, this, ++lastNumber).fix;
    }

    public int connectionCount() {
        return links.size();
    }

    public void dropConnections() {
        links.forEach(link -> link.fix.close("the venue is cut off"));
    }

    public void requestResend() {
        links.forEach(link -> link.requestResend(RESEND_MESSAGES));
    }

    public void stall(boolean now) {
        if (stalled != now) {
            stalled = now;
            links.forEach(link -> link.fix.pauseReading(now));
            while (!held.isEmpty()) {
                held.remove().run();
            }
        }
    }

    void unlessStalled(Runnable task) {
        if (stalled) {
            held.add(task);
        } else {
            task.run();
        }
    }

    void opened(OrderLink link) {
        links.add(link);
        if (links.size() > CONNECTIONS_MAX) {
            link.fix.close("too many connections");
        } else if (stalled) {
            link.fix.pauseReading(true);
        }
    }

    void closed(OrderLink link) {
        links.remove(link);
        cancelIfDisconnected(link);
    }

    void cancelIfDisconnected(OrderLink link) {
        if (context.settings().cancelOnDisconnect() && !link.fix.isOpen()) {
            engine.cancelAll(child -> child.connection() == link.number, Reply.Reason.NONE);
        }
    }
}
