package io.crossvenue.router.venues;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.settle.Gateway;
import io.crossvenue.core.settle.Ticket;
import io.crossvenue.core.settle.VenueLine;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.wire.orders.OrderSession;
import io.crossvenue.wire.orders.Reply;
import io.crossvenue.wire.orders.Request;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one leader logged on to one venue. Each connection is a new {@link VenueLine}, to which children are bound. */
public final class VenueSession {
    private static final long REDIAL_FIRST_NS = 5 * Time.MILLIS;
    private static final long REDIAL_MAX_NS = 100 * Time.MILLIS;
    private static final Logger LOG = LoggerFactory.getLogger(VenueSession.class);

    private final Host host;
    private final Time time;
    private final Gateway gateway;
    private final Function<OrderSession.Listener, OrderSession> dial;
    private final Consumer<Runnable> ifStillLeading;
    private Line current;
    private long redialNs = REDIAL_FIRST_NS;
    private boolean closed;

    public VenueSession(
            Host host,
            Time time,
            Gateway gateway,
            Function<OrderSession.Listener, OrderSession> dial,
            Consumer<Runnable> ifStillLeading) {
        this.host = host;
        this.time = time;
        this.gateway = gateway;
        this.dial = dial;
        this.ifStillLeading = ifStillLeading;
        current = new Line();
    }

    public void flush() {
        current.session.flush();
    }

    public void close() {
        closed = true;
        current.session.close();
    }

    public void logOut(String why) {
        closed = true;
        current.session.logOut(why);
    }

    private final class Line implements VenueLine, OrderSession.Listener {
        private final OrderSession session = dial.apply(this);

        @Override
        public void place(Ticket child) {
            session.send(new Request.NewOrder(
                    child.childId(),
                    child.symbol(),
                    child.side() == Side.BUY,
                    child.price(),
                    child.size(),
                    child.immediate(),
                    child.lastEntryMicros(),
                    child.postOnly()));
        }

        @Override
        public void cancel(String childId, String symbol, Side side) {
            session.send(new Request.Cancel(childId, symbol, side == Side.BUY));
        }

        @Override
        public void list(String requestId, long sinceMicros, long cursor) {
            session.send(new Request.MassStatus(requestId, sinceMicros, cursor));
        }

        @Override
        public void corrections(String requestId, long cursor) {
            if (givesLists()) {
                session.send(new Request.Corrections(requestId, cursor));
            }
        }

        @Override
        public boolean givesLists() {
            return session.givesLists();
        }

        @Override
        public void query(Ticket child, long queryId, long afterSize) {
            session.send(
                    new Request.Query(child.childId(), child.symbol(), child.side() == Side.BUY, queryId, afterSize));
        }

        @Override
        public void loggedOn(long venueMicros) {
            if (!closed) {
                LOG.info("Logged on to {}", gateway.terms().name());
                redialNs = REDIAL_FIRST_NS;
                gateway.connected(this, venueMicros);
            }
        }

        @Override
        public void heartbeat(long venueMicros) {
            gateway.clock(venueMicros);
        }

        @Override
        public void received(Reply reply) {
            if (closed) {
                return;
            }
            if (reply instanceof Reply.MassStatus page) {
                gateway.received(Replies.page(page));
            } else if (reply instanceof Reply.Corrections page) {
                gateway.received(Replies.page(page));
            } else if (reply instanceof Reply.MassStatusRefused refused) {
                gateway.pageRefused(Replies.trouble(refused.reason()));
            } else {
                gateway.received(Replies.read(reply));
            }
        }

        @Override
        public void closed(String why) {
            if (closed) {
                return;
            }
            if (gateway.loggedOn()) {
                host.count(RouterEvent.VENUE_SESSION_LOST);
                LOG.warn(
                        "Lost the order session with {} ({}); its children stay reserved",
                        gateway.terms().name(),
                        why);
                gateway.disconnected();
            } else if (redialNs == REDIAL_FIRST_NS) {
                LOG.warn(
                        "Cannot log on to {} ({}); trying again",
                        gateway.terms().name(),
                        why);
            }
            // A leader that has been replaced would only throw its successor off the session.
            time.after(redialNs, () -> ifStillLeading.accept(() -> current = new Line()));
            redialNs = Math.min(2 * redialNs, REDIAL_MAX_NS);
        }
    }
}
