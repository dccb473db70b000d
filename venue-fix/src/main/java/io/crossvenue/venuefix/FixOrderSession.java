package io.crossvenue.venuefix;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.venuefix.orders.OrderClient;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The router's calls as the dialect's requests, and its replies as reports. */
final class FixOrderSession implements OrderSession, OrderClient.Listener {
    private final OrderSession.Listener router;
    private final OrderClient client;

    /** The latest reports of this read, all about one child. */
    private final List<VenueReport> together = new ArrayList<>();

    private Guarantees guarantees = Guarantees.NONE;

    FixOrderSession(VenueAccess venue, String senderCompId, OrderSession.Listener router) {
        this.router = router;
        client = OrderClient.connect(
                venue.network(),
                venue.loop(),
                venue.clockMicros(),
                Objects.requireNonNull(venue.address().orders()),
                senderCompId,
                venue.address().name(),
                venue.address().password(),
                this);
    }

    @Override
    public Guarantees guarantees() {
        return guarantees;
    }

    @Override
    public void place(VenueOrder child) {
        client.send(new Request.NewOrder(
                child.childId(),
                child.symbol(),
                child.side() == Side.BUY,
                child.price(),
                child.sizeHundredths(),
                child.immediate(),
                child.lastEntryMicros(),
                child.postOnly(),
                child.expireMicros(),
                child.account()));
    }

    @Override
    public void cancel(String childId, String symbol, Side side) {
        client.send(new Request.Cancel(childId, symbol, side == Side.BUY));
    }

    @Override
    public void reduce(VenueOrder child, long size) {
        client.send(new Request.Reduce(child.childId(), child.symbol(), child.side() == Side.BUY, size));
    }

    @Override
    public void query(VenueOrder child, long queryId, long afterSize) {
        client.send(new Request.Query(child.childId(), child.symbol(), child.side() == Side.BUY, queryId, afterSize));
    }

    @Override
    public void list(String requestId, long sinceMicros, String cursor) {
        client.send(new Request.MassStatus(requestId, sinceMicros, number(cursor)));
    }

    @Override
    public void listFills(String requestId, long sinceMicros, String cursor) {
        client.send(new Request.MassStatus(requestId, sinceMicros, number(cursor), true));
    }

    private static long number(String cursor) {
        return cursor.isEmpty() ? 0 : Long.parseLong(cursor);
    }

    @Override
    public void corrections(String requestId, String cursor) {
        client.send(new Request.Corrections(requestId, number(cursor)));
    }

    @Override
    public void flush() {
        client.flush();
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public void logOut(String why) {
        client.logOut(why);
    }

    @Override
    public void loggedOn(long venueMicros) {
        guarantees = (client.givesLists() ? Guarantees.ALL : Guarantees.ALL.withoutLists())
                .withExpiry(client.expiryStepMicros())
                .withImmediateExpiry(client.expiresImmediate())
                .withReduce(client.reduces())
                .withAccountsApart(client.tellsAccountsApart())
                .withListedTotals(true)
                .withListedFills(client.listsFills());
        router.loggedOn(venueMicros);
    }

    @Override
    public void balance(long cashMicros, long freeMicros) {
        readEnded();
        router.balance(cashMicros, freeMicros);
    }

    @Override
    public void heartbeat(long venueMicros) {
        readEnded();
        router.heartbeat(venueMicros);
    }

    @Override
    public void received(Reply reply) {
        if (reply instanceof Reply.Execution) {
            if (!together.isEmpty() && !together.get(0).childId().equals(reply.id())) {
                readEnded();
            }
            together.add(Replies.read(reply));
            return;
        }
        readEnded();
        if (reply instanceof Reply.MassStatus page) {
            router.statusPage(Replies.page(page));
        } else if (reply instanceof Reply.Corrections page) {
            router.correctionPage(Replies.page(page));
        } else if (reply instanceof Reply.MassStatusRefused refused) {
            router.pageRefused(Replies.trouble(refused.reason()));
        } else {
            router.report(Replies.read(reply));
        }
    }

    @Override
    public void readEnded() {
        if (!together.isEmpty()) {
            List<VenueReport> reports = List.copyOf(together);
            together.clear();
            router.reports(reports);
        }
    }

    @Override
    public void closed(String why) {
        router.closed(why);
    }
}
