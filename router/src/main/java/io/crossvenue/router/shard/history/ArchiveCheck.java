package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.replication.Replica;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.archive.Gap;
import io.crossvenue.router.shard.leader.LeaderTerm;

/**
 * What a leader does about finished orders that are missing. It can take no order while its own archive has a gap, so
 * it hands over if a peer has them and is fitter. Otherwise it stays and takes cancels, since the lead would come straight
 * back. If an operator has given the orders up for lost, it stops trading.
 */
public final class ArchiveCheck {
    private static final long EVERY_NS = 250 * Time.MILLIS;

    /** A leader that cannot dial the other archives can evict nothing, and would fill up. */
    private static final int DEAF_CHECKS_MAX = 20;

    private ArchiveCheck() {}

    public static void start(LeaderTerm term, Archive archive, Replica replica, HistoryCheck history) {
        watch(term, archive, replica, history, 0);
    }

    private static void watch(LeaderTerm term, Archive archive, Replica replica, HistoryCheck history, int deafChecks) {
        history.archiveLost(archive.lostThrough());
        Gap gap = archive.gap(term.leader.ahead().evictedThrough());
        if (gap != null && gap.copying()) {
            replica.handOverToFitter();
        } else if (deafChecks >= DEAF_CHECKS_MAX) {
            replica.passOn();
        }
        term.after(
                EVERY_NS, () -> watch(term, archive, replica, history, archive.hearsMajority() ? 0 : deafChecks + 1));
    }
}
