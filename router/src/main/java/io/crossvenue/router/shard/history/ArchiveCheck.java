package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.replication.Replica;
import io.crossvenue.router.archive.Archive;
import io.crossvenue.router.archive.Gap;
import io.crossvenue.router.shard.leader.LeaderTerm;

/**
 * What a leader does about finished orders that are missing. It can take no order while its own archive has a gap, so
 * it hands over if a peer has them. If an operator has given them up for lost, it stops trading.
 */
public final class ArchiveCheck {
    private static final long EVERY_NS = 250 * Time.MILLIS;

    private ArchiveCheck() {}

    public static void start(LeaderTerm term, Archive archive, Replica replica, HistoryCheck history) {
        history.archiveLost(archive.lostThrough());
        term.after(EVERY_NS, () -> {
            Gap gap = archive.gap(term.leader.ahead().evictedThrough());
            if (gap != null && gap.copying()) {
                replica.handOver();
            }
            start(term, archive, replica, history);
        });
    }
}
