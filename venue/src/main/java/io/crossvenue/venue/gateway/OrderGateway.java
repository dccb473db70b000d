package io.crossvenue.venue.gateway;

import io.crossvenue.platform.Connection;
import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.engine.StatusStore;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Reply;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The venue's FIX connections. */
public final class OrderGateway implements OrderPort {
    private static final int CONNECTIONS_MAX = 1024;
    private static final int RESEND_MESSAGES = 1000;

    final Sessions sessions;
    final RequestPath requests;
    final Recorder recorder;
    final EngineDoor door;
    private final ReplyPath replies;
    private final Context context;
    private final Engine engine;
    private final Set<OrderLink> links = new LinkedHashSet<>();

    private long lastNumber = VenueChild.NO_CONNECTION;

    public OrderGateway(Context context, Engine engine, Recorder recorder) {
        this.context = context;
        sessions = new Sessions(context);
        replies = new ReplyPath(context, sessions, new ReplyFaults(context, recorder));
        door = new EngineDoor(context, engine, recorder);
        this.engine = engine;
        this.recorder = recorder;
        requests = new RequestPath(context, this, engine, new StatusStore(context, engine, recorder), replies);
    }

    @Override
    public Connection.Handler accept() {
        return new OrderLink(context, this, ++lastNumber).fix;
    }

    @Override
    public int connectionCount() {
        return links.size();
    }

    @Override
    public void dropConnections() {
        links.forEach(link -> link.fix.close("the venue is cut off"));
    }

    @Override
    public void requestResend() {
        links.forEach(link -> link.requestResend(RESEND_MESSAGES));
    }

    @Override
    public void stall(boolean now) {
        if (door.stalled() != now) {
            links.forEach(link -> link.fix.pauseReading(now));
            door.stall(now);
        }
    }

    @Override
    public void unasked(VenueChild child, EngineReport report) {
        replies.unasked(child, report);
    }

    void opened(OrderLink link) {
        links.add(link);
        if (links.size() > CONNECTIONS_MAX) {
            link.fix.close("too many connections");
        } else if (door.stalled()) {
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

    @Override
    public void tell(Account.Balance balance) {
        List.copyOf(links).forEach(link -> link.tell(balance));
    }
}
