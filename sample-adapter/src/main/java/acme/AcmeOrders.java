package acme;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;

/** One logon. It writes each of the router's calls once, and turns each line from Acme into a report. */
final class AcmeOrders extends LineConnection implements OrderSession {
    private final String name;
    private final Listener router;

    AcmeOrders(String name, Listener router) {
        this.name = name;
        this.router = router;
    }

    @Override
    public Guarantees guarantees() {
        return Guarantees.NONE;
    }

    @Override
    public void place(VenueOrder child) {
        String kind = child.postOnly() ? "POST" : child.immediate() ? "IOC" : "GTC";
        send("NEW " + child.childId() + " " + AcmeFeed.escaped(child.symbol()) + " " + child.side() + " "
                + child.price() + " " + Sizes.text(child.sizeHundredths()) + " " + kind);
    }

    @Override
    public void cancel(String childId, String symbol, Side side) {
        send("CANCEL " + childId);
    }

    @Override
    public void query(VenueOrder child, long queryId, long afterSize) {
        send("STATUS " + child.childId() + " " + queryId);
    }

    @Override
    public void list(String requestId, long sinceMicros, String cursor) {
        throw new UnsupportedOperationException("the guarantees do not offer lists");
    }

    @Override
    public void corrections(String requestId, String cursor) {
        throw new UnsupportedOperationException("the guarantees do not offer busts");
    }

    @Override
    void connected() {
        send("LOGON " + name);
    }

    @Override
    void read(String[] words) {
        long at = Long.parseLong(words[1]);
        switch (words[0]) {
            case "WELCOME" -> router.loggedOn(at);
            case "TIME" -> router.heartbeat(at);
            case "ORDER" -> router.report(found(at, words));
            case "UNKNOWN" -> router.report(new VenueReport.NotFound(words[2], at, Long.parseLong(words[3]), at));
            default -> throw new IllegalArgumentException("no such message");
        }
    }

    @Override
    void ended(String why) {
        router.closed(why);
    }

    private static VenueReport found(long at, String[] words) {
        List<Execution> fills = new ArrayList<>();
        for (int i = 6; i < words.length; i += 3) {
            fills.add(new Execution(words[i], Integer.parseInt(words[i + 1]), size(words[i + 2]), 0));
        }
        // Report an end only if the venue can never fill more: the router then sends the rest elsewhere.
        ChildState state = switch (words[4]) {
            case "OPEN" -> ChildState.WORKING;
            case "FILLED" -> ChildState.FILLED;
            case "PULLED", "LAPSED" -> ChildState.CANCELLED;
            case "REFUSED" -> ChildState.REJECTED;
            default -> throw new IllegalArgumentException("no such state");
        };
        String reason = words[4].equals("PULLED") ? VenueReport.Found.REQUESTED : "";
        return new VenueReport.Found(
                words[2],
                at,
                Long.parseLong(words[3]),
                at,
                state,
                size(words[5]),
                fills,
                VenueReport.Trouble.NONE,
                reason);
    }
}
