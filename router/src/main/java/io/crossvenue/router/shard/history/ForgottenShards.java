package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.core.history.HistoryState;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.replication.Membership;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.shard.leader.LeaderTerm;
import io.crossvenue.router.shard.leader.RouterContext;
import io.crossvenue.router.venues.SessionProbe.Finding;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shard 0's search at one venue for shards that were added after a backup was taken. It follows every start with no witness,
 * the first too, since a restore of the folders that init made looks the same. Where shard 0's own list covers the whole
 * account, that is the search. Elsewhere it logs on as all shards that could have been added, at once. One that has children is
 * added again, and its own check then names and cancels them. Until then shard 0 does not call the venue checked, so no shard trades.
 */
final class ForgottenShards {

    private static final Logger LOG = LoggerFactory.getLogger(ForgottenShards.class);
    private static final long AGAIN_NS = 100 * Time.MILLIS;
    private static final long FAILED_AGAIN_NS = 1_000 * Time.MILLIS;
    private static final long ADD_AGAIN_NS = 3_000 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final RouterSettings.VenueEndpoint venue;
    private final String name;

    /** The last start for which the search has ended. */
    private long searchedSerial;

    /** The highest shard of which the venue has shown a child. */
    private int highestSeen;

    /** Whether a probe of the last round had a session, which the venue may be slow to free. */
    private boolean heldASession;

    ForgottenShards(RouterContext context, LeaderTerm term, RouterSettings.VenueEndpoint venue) {
        this.context = context;
        this.term = term;
        this.venue = venue;
        name = venue.terms().name();
    }

    /** Shard 0's own list has these children of other sessions. */
    void listed(List<String> childIds) {
        if (isDue()) {
            childIds.stream()
                    .mapToInt(id -> OrderIds.shardOfOrder(ahead().ids().cluster(), OrderIds.parentOf(id)))
                    .filter(shard -> shard < shardsMax())
                    .forEach(this::seen);
        }
    }

    /**
     * Runs the task at once, unless a search is due.
     *
     * @param listWasWhole shard 0's own list skipped no time
     */
    void then(boolean listWasWhole, Runnable done) {
        if (!isDue()) {
            done.run();
            return;
        }
        long serial = ahead().history().restart().serial();
        List<Integer> unasked = listWasWhole && venue.guarantees().listsAllShards()
                ? List.of()
                : IntStream.range(0, shardsMax()).boxed().toList();
        search(context.shards(ahead().desk()).count(), unasked, () -> {
            searchedSerial = serial;
            done.run();
        });
    }

    private boolean isDue() {
        HistoryState.Restart restart = ahead().history().restart();
        return ahead().ids().shard() == 0 && restart.unchecked().contains(name) && restart.serial() != searchedSerial;
    }

    /** The shards before this one need no search. */
    private void search(int shard, List<Integer> unasked, Runnable done) {
        if (shard < context.shardsPlaced()) {
            awaitCheck(shard, () -> search(shard + 1, unasked, done));
        } else if (shard <= highestSeen) {
            LOG.error(
                    "{} has children of shard {}, which the cluster has forgotten. Adding it again", name, highestSeen);
            context.host().count(RouterEvent.FORGOTTEN_SHARD_FOUND);
            add(highestSeen + 1, 0, () -> search(shard, unasked, done));
        } else {
            List<Integer> rest = unasked.stream().filter(each -> each >= shard).toList();
            if (rest.isEmpty()) {
                done.run();
            } else {
                probe(rest, left -> search(shard, left, done));
            }
        }
    }

    /** Gives the shards that must be asked again. */
    private void probe(List<Integer> shards, Consumer<List<Integer>> then) {
        Map<Integer, Finding> findings = new TreeMap<>();
        for (int shard : shards) {
            term.probe(venue, shard, finding -> {
                findings.put(shard, finding);
                if (finding == Finding.CHILDREN) {
                    seen(shard);
                }
                if (findings.size() == shards.size()) {
                    conclude(findings, then);
                }
            });
        }
    }

    /** A refusal shows that a shard never traded here only if no other probe has just held a session, and the venue takes shard 0's logon. */
    private void conclude(Map<Integer, Finding> findings, Consumer<List<Integer>> then) {
        List<Integer> left = findings.keySet().stream()
                .filter(shard -> findings.get(shard) == Finding.NO_SESSION || findings.get(shard) == Finding.CUT_SHORT)
                .toList();
        boolean allRefused = findings.values().stream().allMatch(Finding.NO_SESSION::equals);
        boolean refusedForGood =
                allRefused && !heldASession && term.leader.gateway(name).inContact();
        heldASession = !allRefused;
        if (left.isEmpty() || refusedForGood) {
            then.accept(List.of());
        } else {
            term.after(left.size() < findings.size() ? AGAIN_NS : FAILED_AGAIN_NS, () -> then.accept(left));
        }
    }

    private void seen(int shard) {
        highestSeen = Math.max(highestSeen, shard);
    }

    private void awaitCheck(int shard, Runnable then) {
        context.health()
                .ask(
                        shard,
                        (health, desk) -> term.execute(() -> {
                            if (health != null && hasChecked(health) && isAskedByFronts(shard)) {
                                then.run();
                            } else {
                                term.after(AGAIN_NS, () -> awaitCheck(shard, then));
                            }
                        }));
    }

    private boolean hasChecked(ShardHealth health) {
        return OtherShardsLoss.isOnTheDesk(context, ahead(), health)
                && !health.uncheckedVenues().contains(name);
    }

    /** They ask no shard about a repeat until it is founded. */
    private boolean isAskedByFronts(int shard) {
        return !context.growth().placement().shard(shard).isFounding();
    }

    private void add(int count, long waitedNs, Runnable then) {
        if (count <= context.shardsPlaced()) {
            then.run();
            return;
        } else if (waitedNs % ADD_AGAIN_NS == 0) {
            context.growth().addShards(count);
        }
        term.after(AGAIN_NS, () -> add(count, waitedNs + AGAIN_NS, then));
    }

    private int shardsMax() {
        return context.settings().membership().shards() + Membership.ADDED_SHARDS_MAX;
    }

    private Ledger ahead() {
        return term.leader.ahead();
    }
}
