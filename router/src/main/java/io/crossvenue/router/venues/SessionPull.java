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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Takes over one shard's session at one venue, cancels until the venue lists nothing live, and logs out. It logs on only
 * once, so that it never fights a leader for the session. It uses no ledger, and tells none.
 */
public final class SessionPull implements BriefSession, MassStatus.Reader {
    /** Longer than a venue that lets the old connection win keeps it. */
    private static final long LOGON_NS = 4_000 * Time.MILLIS;

    private static final long NO_PROGRESS_NS = 5_000 * Time.MILLIS;
    private static final long LIST_EVERY_NS = 200 * Time.MILLIS;

    private final Time time;
    private final String cluster;
    private final int shard;
    private final int shards;
    private final Gateway gateway;
    private final VenueSession session;
    private final Set<String> found = new HashSet<>();
    private final Set<String> liveInThisList = new HashSet<>();
    private int live;

    private long patienceEndsNs;
    private boolean loggedOn;
    private boolean listed;
    private boolean done;
    private String failure = "";

    /** @param cluster whose children to cancel; if empty, all of the session's */
    public SessionPull(
            Host host,
            Time time,
            VenueTerms venue,
            String cluster,
            int shard,
            int shards,
            VenueAdapter adapter,
            Function<OrderSession.Listener, OrderSession> dial) {
        this.time = time;
        this.cluster = cluster;
        this.shard = shard;
        this.shards = shards;
        gateway = new Gateway(venue, shards, 0, time, new QueryTiming() {}, new QueryPace(), new NoLedger());
        patienceEndsNs = time.nowNs() + LOGON_NS;
        gateway.massStatus().read(this);
        session = new VenueSession(
                host, time, gateway, adapter, dial, this::redial, FailedLogons.OtherShards.UNKNOWN, alert -> {});
        watch();
    }

    public PullReport.Session report() {
        return new PullReport.Session(shard, gateway.terms().name(), done, found.size(), live, failure);
    }

    @Override
    public boolean isDone() {
        return done;
    }

    @Override
    public void close() {
        finish("the pull was cut short");
    }

    @Override
    public long sinceMicros(long venueMicros) {
        if (!loggedOn) {
            loggedOn = true;
            progressed();
        }
        liveInThisList.clear();
        return venueMicros;
    }

    @Override
    public boolean urgent() {
        return true;
    }

    @Override
    public void page(List<ListedChild> children, Runnable next) {
        for (ListedChild child : children) {
            boolean ours = cluster.isEmpty() || OrderIds.shardOfOrder(cluster, child.childId()) == shard;
            if (ours && child.open() && liveInThisList.add(child.childId())) {
                gateway.cancelListed(child);
                if (found.add(child.childId())) {
                    live++;
                    progressed();
                }
            }
        }
        next.run();
    }

    @Override
    public void ended(long asOfMicros, boolean current) {
        if (liveInThisList.size() < live) {
            progressed();
        }
        live = liveInThisList.size();
        listed |= current;
        if (live == 0 && current) {
            finish("");
        } else {
            time.after(LIST_EVERY_NS, this::listAgain);
        }
    }

    @Override
    public void unavailable(long venueMicros) {
        finish("the venue cannot list its orders");
    }

    private void listAgain() {
        if (done) {
            return;
        }
        if (gateway.cancelsWaiting() > 0) {
            time.after(LIST_EVERY_NS, this::listAgain);
        } else {
            gateway.massStatus().read(this);
        }
    }

    private void redial(Runnable dial) {
        if (loggedOn) {
            finish("the session was lost, perhaps to a leader's logon");
        } else if (!done) {
            dial.run();
        }
    }

    private void watch() {
        if (time.nowNs() - patienceEndsNs >= 0) {
            finish(
                    !loggedOn
                            ? "the venue cannot be reached, or refuses the logon"
                            : listed ? "the venue does not carry out the cancels" : "the venue gives no current list");
        } else if (!done) {
            time.after(LIST_EVERY_NS, this::watch);
        }
    }

    /** The wait allows for cancelling each live child twice within this shard's share of the message limit. */
    private void progressed() {
        long cancelsNs = 2_000 * Time.MILLIS * live / gateway.terms().messagesPerSec() * shards;
        patienceEndsNs = time.nowNs() + NO_PROGRESS_NS + cancelsNs;
    }

    private void finish(String why) {
        if (!done) {
            done = true;
            failure = why;
            gateway.disconnected();
            session.logOut("the pull has ended");
        }
    }
}
