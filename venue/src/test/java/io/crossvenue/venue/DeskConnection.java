package io.crossvenue.venue;

import io.crossvenue.platform.Loop;
import io.crossvenue.venuefix.orders.OrderClient;
import io.crossvenue.venuefix.orders.Quantities;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One order connection, which keeps what it hears. */
final class DeskConnection implements OrderClient.Listener {
    final List<Reply> replies = new ArrayList<>();
    final List<Long> heardAtMicros = new ArrayList<>();
    long loggedOnMicros;
    String closed;
    private final Rig rig;
    private final Loop loop;
    private OrderClient session;
    private int told;
    private long lastQuery;

    DeskConnection(Rig rig, Loop loop, Function<DeskConnection, OrderClient> connect) {
        this.rig = rig;
        this.loop = loop;
        loop.execute(() -> session = connect.apply(this));
    }

    /** Sends without letting time pass. */
    void post(Request request) {
        loop.execute(() -> session.send(request));
    }

    DeskConnection send(Request request) {
        post(request);
        rig.run(1);
        return this;
    }

    DeskConnection take(String id, int cents, long size) {
        return send(new Request.NewOrder(id, "C0", true, cents * 100, size * Quantities.ONE, true, 0));
    }

    DeskConnection bid(String id, int cents, long size) {
        return send(new Request.NewOrder(id, "C0", true, cents * 100, size * Quantities.ONE, false, 0));
    }

    DeskConnection cancel(String id) {
        return send(new Request.Cancel(id, "C0", true));
    }

    DeskConnection query(String id) {
        return send(new Request.Query(id, "C0", true, ++lastQuery));
    }

    void disconnect() {
        loop.execute(() -> session.close());
        rig.run(1);
    }

    /** What has been heard since the last call, in short. */
    List<String> news() {
        List<String> news = replies.subList(told, replies.size()).stream()
                .map(DeskConnection::describe)
                .toList();
        told = replies.size();
        return news;
    }

    Reply last() {
        return replies.get(replies.size() - 1);
    }

    private static String describe(Reply reply) {
        if (reply instanceof Reply.Execution e) {
            return e.id() + " " + e.state() + " " + Quantities.contracts(e.filled())
                    + (e.trade() == null
                            ? ""
                            : " " + Quantities.contracts(e.trade().size()) + "@"
                                    + e.trade().price() / 100)
                    + (e.reason() == Reply.Reason.NONE ? "" : " " + e.reason());
        }
        if (reply instanceof Reply.Status s) {
            return s.id() + " is " + s.state() + " " + Quantities.contracts(s.filled());
        }
        return reply instanceof Reply.CancelRefused c
                ? c.id() + " not cancelled: " + c.reason()
                : reply.id() + " not answered: " + ((Reply.QueryRefused) reply).reason();
    }

    @Override
    public void loggedOn(long venueMicros) {
        loggedOnMicros = venueMicros;
    }

    @Override
    public void heartbeat(long venueMicros) {}

    @Override
    public void received(Reply reply) {
        replies.add(reply);
        heardAtMicros.add(loop.wallMicros());
    }

    @Override
    public void closed(String why) {
        closed = why;
    }
}
