package io.crossvenue.router.limits;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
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

    private final Time time;
    private final Gateway gateway;
    private final BooleanSupplier awaitsList;
    private final BooleanSupplier killed;
    private final Runnable lend;
    private long waitedSinceNs;
    private long heardNs;
    private long lentNs;
    private int loans;

    /** Why a shard needs a session, from the least reason to the greatest. */
    public enum SessionNeed {
        NONE,
        CHILDREN,
        /** It has children there, and has just lent its session. */
        RETURN,
        LIST
    }

    /**
     * @param killed whether the desk's kill switch or this venue's is on
     * @param lend keeps this shard off the venue for a few seconds
     */
    public SessionTurns(Time time, Gateway gateway, BooleanSupplier awaitsList, BooleanSupplier killed, Runnable lend) {
        this.time = time;
        this.gateway = gateway;
        this.awaitsList = awaitsList;
        this.killed = killed;
        this.lend = lend;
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
        if (theirs == SessionNeed.RETURN) {
            lend.run();
        } else if (loans < LOANS_MAX && nowNs - waitedSinceNs >= (idle ? 1 : 2) * PATIENCE_NS) {
            loans++;
            lentNs = nowNs;
            lend.run();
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
