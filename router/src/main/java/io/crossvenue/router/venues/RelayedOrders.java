package io.crossvenue.router.venues;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.MessageCosts;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import io.crossvenue.router.Mailbox;
import java.util.function.Function;

/** Prototype: an order session whose adapter runs on another thread. It has no fences, and does not meter reports. */
public final class RelayedOrders implements OrderSession {
    private final Mailbox out;
    private final Mailbox in;
    private final Listener router;
    private @Nullable OrderSession session;
    private volatile Guarantees guarantees = Guarantees.NONE;

    public RelayedOrders(Mailbox out, Mailbox in, Function<Listener, OrderSession> open, Listener router) {
        this.out = out;
        this.in = in;
        this.router = router;
        out.post(() -> session = open.apply(new Heard()));
    }

    @Override
    public Guarantees guarantees() {
        return guarantees;
    }

    @Override
    public void flush() {
        out.flush();
    }

@Override
public void place(VenueOrder child) {
out.post(() -> session().place(child));
}

@Override
public void cancel(VenueOrder child) {
out.post(() -> session().cancel(child));
}

@Override
public void cancel(String childId, String symbol, Side side) {
out.post(() -> session().cancel(childId, symbol, side));
}

@Override
public void reduce(VenueOrder child, long size) {
out.post(() -> session().reduce(child, size));
}

@Override
public void query(VenueOrder child, long queryId, long afterSize) {
out.post(() -> session().query(child, queryId, afterSize));
}

@Override
public void list(String requestId, long sinceMicros, String cursor) {
out.post(() -> session().list(requestId, sinceMicros, cursor));
}

@Override
public void listFills(String requestId, long sinceMicros, String cursor) {
out.post(() -> session().listFills(requestId, sinceMicros, cursor));
}

@Override
public void corrections(String requestId, long cursor) {
out.post(() -> session().corrections(requestId, cursor));
}

@Override
public void close() {
out.post(() -> session().close());
}

@Override
public void logOut(String why) {
out.post(() -> session().logOut(why));
}

    private OrderSession session() {
        return Objects.requireNonNull(session);
    }

    private final class Heard implements Listener {
@Override
public void loggedOn(long venueMicros) {
guarantees = session().guarantees();
in.post(() -> router.loggedOn(venueMicros));
}

@Override
public void heartbeat(long venueMicros) {
in.post(() -> router.heartbeat(venueMicros));
}

@Override
public void report(VenueReport report) {
in.post(() -> router.report(report));
}

@Override
public void reports(List<VenueReport> reports) {
in.post(() -> router.reports(reports));
}

@Override
public void statusPage(StatusPage page) {
in.post(() -> router.statusPage(page));
}

@Override
public void correctionPage(CorrectionPage page) {
in.post(() -> router.correctionPage(page));
}

@Override
public void pageRefused(VenueReport.Trouble trouble) {
in.post(() -> router.pageRefused(trouble));
}

@Override
public void closed(String why) {
in.post(() -> router.closed(why));
}
}
}
