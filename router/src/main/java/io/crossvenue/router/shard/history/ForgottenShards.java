package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.history.HistoryState;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.replication.Membership;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import io.crossvenue.router.venues.SessionProbe;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shard 0's search at one venue for shards that were added after a backup was taken. Only the venue knows of them, and only in
 * their own sessions. So after a start with no witness it logs on as each shard that could have been added. One that has children is added again,
 * and its own check then names and cancels them. Until then shard 0 does not call the venue checked, so no shard trades.
 */
final class ForgottenShards {

    private static final Logger LOG = LoggerFactory.getLogger(ForgottenShards.class);
    private static final long AGAIN_NS = 100 * Time.MILLIS;
    private static final long ADD_AGAIN_NS = 3_000 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final RouterSettings.VenueEndpoint venue;
    private final String name;

    /** The last start for which the search has ended. */
    private long searchedSerial;

    ForgottenShards(RouterContext context, LeaderTerm term, RouterSettings.VenueEndpoint venue) {
        this.context = context;
        this.term = term;
        this.venue = venue;
        name = venue.terms().name();
    }

    /** Runs the task at once, unless a search is due. A log that was empty at the start counts as a new cluster's until it shows a loss. */
    void then(Runnable done) {
        HistoryState.Restart restart = ahead().history().restart();
        if (ahead().ids().shard() != 0
                || !restart.unchecked().contains(name)
                || (HistoryCheck.wasNew(ahead().history(), name)
                        && ahead().history().lastLossMicros() == 0)
                || restart.serial() == searchedSerial) {
            done.run();
            return;
        }
        search(context.shards(ahead().desk()).count(), () -> {
            searchedSerial = restart.serial();
            done.run();
        });
    }

    private void search(int shard, Runnable done) {
        if (shard < context.shardsPlaced()) {
            context.health()
                    .ask(
                            shard,
                            (health, desk) -> term.execute(() -> {
                                if (health != null && hasChecked(health) && isAskedByFronts(shard)) {
                                    search(shard + 1, done);
                                } else {
                                    term.after(AGAIN_NS, () -> search(shard, done));
                                }
                            }));
        } else if (shard >= context.settings().membership().shards() + Membership.ADDED_SHARDS_MAX) {
            done.run();
        } else {
            term.probe(venue, shard, finding -> {
                switch (finding) {
                    case CHILDREN -> {
                        LOG.error(
                                "{} has children of shard {}, which the cluster has forgotten. Adding it again",
                                name,
                                shard);
                        context.host().count(RouterEvent.FORGOTTEN_SHARD_FOUND);
                        add(shard, 0, done);
                    }
                    case NONE -> search(shard + 1, done);
                    case NO_SESSION, CUT_SHORT -> {
                        // A refusal shows that no such shard traded here only while the venue takes this shard's logon.
                        if (finding == SessionProbe.Finding.NO_SESSION
                                && term.leader.gateway(name).inContact()) {
                            done.run();
                        } else {
                            term.after(ADD_AGAIN_NS / 3, () -> search(shard, done));
                        }
                    }
                }
            });
        }
    }

    /** A loss there must have stopped the desk before any shard reopens. */
    private boolean hasChecked(ShardHealth health) {
        return !health.uncheckedVenues().contains(name)
                && (health.lostHistory().isEmpty() || ahead().desk().kills().contains(Kill.DESK));
    }

    /** They ask no shard about a repeat until it is founded. */
    private boolean isAskedByFronts(int shard) {
        return !context.growth().placement().shard(shard).isFounding();
    }

    private void add(int shard, long waitedNs, Runnable done) {
        if (shard < context.shardsPlaced()) {
            search(shard, done);
            return;
        } else if (waitedNs % ADD_AGAIN_NS == 0) {
            context.growth().addShards(shard + 1);
        }
        term.after(AGAIN_NS, () -> add(shard, waitedNs + AGAIN_NS, done));
    }

    private Ledger ahead() {
        return term.leader.ahead();
    }
}
