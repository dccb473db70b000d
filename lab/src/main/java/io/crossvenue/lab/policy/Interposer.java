package io.crossvenue.lab.policy;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.MessageCosts;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.platform.Loop;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sits between a router and its session with a venue, and by default passes everything on. The router has no switch that
 * would make it break a safety rule, so an unsafe policy does it here, behind its back.
 */
class Interposer implements OrderSession, OrderSession.Listener {
    final Loop loop;
    final Listener router;
    private @Nullable OrderSession venue;
    private boolean open = true;

    Interposer(Loop loop, Listener router) {
        this.loop = loop;
        this.router = router;
    }

    final OrderSession over(Function<Listener, OrderSession> dial) {
        venue = dial.apply(this);
        return this;
    }

    final boolean open() {
        return open;
    }

    @Override
    public Guarantees guarantees() {
        return venue().guarantees();
    }

    @Override
    public MessageCosts costs() {
        return venue().costs();
    }

    @Override
    public void place(VenueOrder child) {
        venue().place(child);
    }

    @Override
    public void cancel(String childId, String symbol, Side side) {
        venue().cancel(childId, symbol, side);
    }

    @Override
    public void reduce(VenueOrder child, long size) {
        venue().reduce(child, size);
    }

    @Override
    public void query(VenueOrder child, long queryId, long afterSize) {
        venue().query(child, queryId, afterSize);
    }

    @Override
    public void list(String requestId, long sinceMicros, String cursor) {
        venue().list(requestId, sinceMicros, cursor);
    }

    @Override
    public void listFills(String requestId, long sinceMicros, String cursor) {
        venue().listFills(requestId, sinceMicros, cursor);
    }

    @Override
    public void corrections(String requestId, String cursor) {
        venue().corrections(requestId, cursor);
    }

    @Override
    public void flush() {
        venue().flush();
    }

    @Override
    public void close() {
        open = false;
        venue().close();
    }

    @Override
    public void loggedOn(long venueMicros) {
        router.loggedOn(venueMicros);
    }

    @Override
    public void balance(long cashMicros, long freeMicros) {
        router.balance(cashMicros, freeMicros);
    }

    @Override
    public void heartbeat(long venueMicros) {
        router.heartbeat(venueMicros);
    }

    @Override
    public void report(VenueReport report) {
        router.report(report);
    }

    @Override
    public void statusPage(StatusPage page) {
        router.statusPage(page);
    }

    @Override
    public void correctionPage(CorrectionPage page) {
        router.correctionPage(page);
    }

    @Override
    public void pageRefused(VenueReport.Trouble trouble) {
        router.pageRefused(trouble);
    }

    @Override
    public void closed(String why) {
        open = false;
        router.closed(why);
    }

    private OrderSession venue() {
        return Objects.requireNonNull(venue);
    }
}
