package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.Command;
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

    public static void start(LeaderTerm term, Archive archive, Replica replica) {
        declareLoss(term, archive);
        term.after(EVERY_NS, () -> {
            Gap gap = archive.gap(term.leader.ahead().evictedThrough());
            if (gap != null && gap.copying()) {
                replica.handOver();
            }
            start(term, archive, replica);
        });
    }

    /** The ledger ignores a loss that it already knows of. */
    public static void declareLoss(LeaderTerm term, Archive archive) {
        if (archive.lostThrough() > 0 && term.leader.propose(new Command.ArchiveLost(archive.lostThrough()))) {
            // The gap may have held the corrections of orders whose earlier versions are kept.
            term.leader
                    .ahead()
                    .desk()
                    .venues()
                    .forEach(venue -> term.leader.propose(new Command.CorrectionsRead(venue.name(), 0)));
        }
    }
}
