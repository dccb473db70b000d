package io.crossvenue.router.venues;

import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.MassStatus;
import io.crossvenue.core.gateway.QueryPace;
import io.crossvenue.core.gateway.QueryTiming;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.platform.Host;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Logs on once as a shard that the cluster does not have, to ask whether a venue knows any child of it. It cancels nothing. */
public final class SessionProbe implements MassStatus.Reader {

    /** Longer than a venue that lets the old connection win keeps it. */
    private static final long PATIENCE_NS = 4_000 * Time.MILLIS;

    private static final long LOOK_NS = 50 * Time.MILLIS;

    private final Time time;
    private final OrderIds ids;
    private final long keptMicros;
    private final Gateway gateway;
    private final VenueSession session;
    private final Consumer<Finding> then;
    private long heardNs;
    private boolean dialled;
    private boolean loggedOn;
    private boolean done;

    /** What the venue has of that shard. */
    public enum Finding {
        CHILDREN,
        NONE,
        /** It takes no such logon, or gives no list. */
        NO_SESSION,
        /** It says that the account has too many sessions. */
        NO_ROOM,
        /** The session ended or fell silent before its list did. */
        CUT_SHORT
    }

    /** @param keptMicros how far back to list */
    public SessionProbe(
            Host host,
            Time time,
            VenueTerms venue,
            OrderIds ids,
            long keptMicros,
            VenueAdapter adapter,
            Function<OrderSession.Listener, OrderSession> dial,
            Consumer<Finding> then) {
        this.time = time;
        this.ids = ids;
        this.keptMicros = keptMicros;
        this.then = then;
        heardNs = time.nowNs();
        gateway = new Gateway(venue, ids.shard() + 1, 0, time, new QueryTiming() {}, new QueryPace(), new NoLedger());
        gateway.massStatus().read(this);
        session = new VenueSession(
                host, time, gateway, adapter, dial, this::dialOnce, FailedLogons.OtherShards.UNKNOWN, alert -> {});
        watch();
    }

    @Override
    public long sinceMicros(long venueMicros) {
        loggedOn = true;
        heardNs = time.nowNs();
        return venueMicros - keptMicros;
    }

    @Override
    public boolean urgent() {
        return true;
    }

    @Override
    public void page(List<ListedChild> children, Runnable next) {
        heardNs = time.nowNs();
        if (children.stream().anyMatch(child -> ids.number(OrderIds.parentOf(child.childId())) > 0)) {
            finish(Finding.CHILDREN);
        } else {
            next.run();
        }
    }

    /** A list that lags will do, since a restore takes longer than any lag. */
    @Override
    public void ended(long asOfMicros, boolean current) {
        finish(Finding.NONE);
    }

    @Override
    public void unavailable(long venueMicros) {
        finish(Finding.NO_SESSION);
    }

    public boolean isDone() {
        return done;
    }

    /** Gives up without an answer. */
    public void close() {
        if (!done) {
            done = true;
            gateway.disconnected();
            session.logOut("the search for a forgotten shard has ended");
        }
    }

    private void dialOnce(Runnable dial) {
        if (!dialled) {
            dialled = true;
            dial.run();
        } else {
            giveUp();
        }
    }

    private void watch() {
        if (time.nowNs() - heardNs > PATIENCE_NS) {
            giveUp();
        } else if (!done) {
            time.after(LOOK_NS, this::watch);
        }
    }

    private void giveUp() {
        Finding refused = session.refusal() == LogonRefusal.TOO_MANY_SESSIONS ? Finding.NO_ROOM : Finding.NO_SESSION;
        finish(loggedOn ? Finding.CUT_SHORT : refused);
    }

    private void finish(Finding finding) {
        if (!done) {
            close();
            then.accept(finding);
        }
    }
}
