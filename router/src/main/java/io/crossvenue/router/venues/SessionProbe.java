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
public final class SessionProbe implements BriefSession, MassStatus.Reader {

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
    private boolean done;

    /** What the venue has of that shard. */
    public enum Finding {
        CHILDREN,
        NONE,
        /** It took no such logon, or gave no whole list. */
        UNKNOWN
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
        finish(Finding.UNKNOWN);
    }

    @Override
    public boolean isDone() {
        return done;
    }

    @Override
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
            finish(Finding.UNKNOWN);
        }
    }

    private void watch() {
        if (time.nowNs() - heardNs > PATIENCE_NS) {
            finish(Finding.UNKNOWN);
        } else if (!done) {
            time.after(LOOK_NS, this::watch);
        }
    }

    private void finish(Finding finding) {
        if (!done) {
            close();
            then.accept(finding);
        }
    }
}
