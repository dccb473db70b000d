package io.crossvenue.router.limits;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.router.venues.VenueSession;
import java.util.function.BooleanSupplier;

/**
 * Lets shards take turns at a venue that has too few sessions. After a power cut the desk stays shut until each shard has had
 * its list there, and a shard with children there cannot cancel them without a session. A shard that has traded there might not
 * get its session back, so it gives way only while a kill switch has stopped all trading at that venue.
 */
public final class SessionTurns {
    /** Longer than a shard that is only slow takes to log on. */
    private static final long PATIENCE_NS = 6_000 * Time.MILLIS;

    /** A wait has ended once nobody has told of it for this long. */
    private static final long QUIET_NS = 2_000 * Time.MILLIS;

    /** The other shard may be refused for another reason. */
    private static final int LOANS_MAX = 5;

    /** For the same reason. A waiting shard asks four times a second. */
    private static final int DEFERRALS_MAX = 240;

    private final Time time;
    private final Gateway gateway;
    private final BooleanSupplier awaitsList;
    private final BooleanSupplier killed;
    private final VenueSession session;
    private long waitedSinceNs;
    private long heardNs;
    private long lentNs;
    private int loans;
    private int deferrals;

    /** Why a shard needs a session, from the least reason to the greatest. */
    public enum SessionNeed {
        NONE,
        CHILDREN,
        /** It has children there, and has just lent its session. */
        RETURN,
        LIST
    }

    /** @param killed whether the desk's kill switch or this venue's is on */
    public SessionTurns(
            Time time, Gateway gateway, BooleanSupplier awaitsList, BooleanSupplier killed, VenueSession session) {
        this.time = time;
        this.gateway = gateway;
        this.awaitsList = awaitsList;
        this.killed = killed;
        this.session = session;
        heardNs = time.nowNs() - QUIET_NS;
    }

    /** What to tell the other shards. */
    SessionNeed unmet() {
        return gateway.loggedOn() ? SessionNeed.NONE : need();
    }

    /** Another shard is without a session. */
    void heard(SessionNeed theirs) {
        long nowNs = time.nowNs();
        if (nowNs - heardNs >= QUIET_NS || !gateway.loggedOn()) {
            waitedSinceNs = nowNs;
        }
        heardNs = nowNs;
        SessionNeed own = need();
        boolean idle = own == SessionNeed.NONE;
        boolean trading = gateway.childrenSent() > 0 && !killed.getAsBoolean();
        if (trading || own == SessionNeed.LIST || !(idle || theirs == SessionNeed.LIST)) {
            return;
        }
        // Otherwise two shards that need it less could pass the session between them for ever. No order can go there
        // now.
        if (!gateway.loggedOn()
                && (killed.getAsBoolean() ? idle : theirs == SessionNeed.LIST)
                && deferrals < DEFERRALS_MAX) {
            deferrals++;
            session.deferRedial();
        }
        if (theirs == SessionNeed.RETURN) {
            session.lend();
        } else if (loans < LOANS_MAX && nowNs - waitedSinceNs >= (idle ? 1 : 2) * PATIENCE_NS) {
            loans++;
            lentNs = nowNs;
            session.lend();
        }
    }

    private SessionNeed need() {
        if (awaitsList.getAsBoolean()) {
            return SessionNeed.LIST;
        } else if (gateway.watched() == 0) {
            return SessionNeed.NONE;
        }
        return loans > 0 && time.nowNs() - lentNs < 3 * PATIENCE_NS ? SessionNeed.RETURN : SessionNeed.CHILDREN;
    }
}
