package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.core.history.HistoryState;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.ledger.HistoryCommand;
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
 *
 * <p>A refused logon proves nothing. If the account has no session to spare, shard 0 lends its own. If that does not help, only
 * an operator can end the search: by a waiver, or by the venue's {@code sessions}, beyond which no shard is ever added.
 */
final class ForgottenShards {

    private static final Logger LOG = LoggerFactory.getLogger(ForgottenShards.class);
    private static final long AGAIN_NS = 100 * Time.MILLIS;
    private static final long FAILED_AGAIN_NS = 1_000 * Time.MILLIS;
    private static final long REFUSED_AGAIN_MAX_NS = 30_000 * Time.MILLIS;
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

    /** Whether shard 0 has left the venue for this round. */
    private boolean onLoan;

    /** Or for any round of this search. */
    private boolean lent;

    /** The last wait after a round that nothing could help, or 0 if a probe has got in since. */
    private long refusedAgainNs;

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

    /** Runs the task at once, unless a search is due. */
    void then(Runnable done) {
        if (!isDue()) {
            done.run();
            return;
        }
        long serial = ahead().history().restart().serial();
        List<Integer> unasked = venue.guarantees().listsAllShards()
                ? List.of()
                : IntStream.range(0, shardsMax()).boxed().toList();
        search(context.shards(ahead().desk()).count(), unasked, () -> {
            searchedSerial = serial;
            onceBack(done);
        });
    }

    /** Otherwise the desk would open, and refuse its first orders for want of the venue. */
    private void onceBack(Runnable task) {
        if (lent && !term.leader.gateway(name).inContact()) {
            term.after(AGAIN_NS, () -> onceBack(task));
        } else {
            lent = false;
            task.run();
        }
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

    private void conclude(Map<Integer, Finding> findings, Consumer<List<Integer>> then) {
        List<Integer> left = findings.keySet().stream()
                .filter(shard -> findings.get(shard) != Finding.CHILDREN && findings.get(shard) != Finding.NONE)
                .toList();
        boolean allRefused = left.size() == findings.size() && !findings.containsValue(Finding.CUT_SHORT);
        boolean wasOnLoan = onLoan;
        boolean mayPass = heldASession || !(onLoan || term.leader.gateway(name).inContact());
        heldASession = !allRefused;
        onLoan = false;
        if (left.isEmpty()) {
            then.accept(left);
        } else if (left.size() < findings.size()) {
            refusedAgainNs = 0;
            term.after(AGAIN_NS, () -> then.accept(left));
        } else if (!allRefused || mayPass) {
            term.after(FAILED_AGAIN_NS, () -> then.accept(left));
        } else if (findings.containsValue(Finding.NO_ROOM) && !wasOnLoan) {
            onLoan = term.lendToSearch(name, () -> term.after(AGAIN_NS, () -> then.accept(left)));
            lent |= onLoan;
            if (!onLoan) {
                term.after(FAILED_AGAIN_NS, () -> then.accept(left));
            }
        } else {
            refused(left, then);
        }
    }

    /** The venue takes shard 0's logon, and none of these. */
    private void refused(List<Integer> shards, Consumer<List<Integer>> then) {
        Integer sessions = venue.sessions();
        List<Integer> possible = shards.stream()
                .filter(shard -> sessions == null || shard < sessions)
                .toList();
        HistoryState.Restart restart = ahead().history().restart();
        if (possible.isEmpty()) {
            then.accept(possible);
        } else if (!restart.awaited().contains(name)) {
            if (!restart.nothingRestored()) {
                term.leader.propose(new HistoryCommand.Unlisted());
            }
            then.accept(List.of());
        } else {
            if (refusedAgainNs == 0) {
                term.alert(name, whatEndsTheWait(possible));
            }
            refusedAgainNs = Math.min(Math.max(FAILED_AGAIN_NS, 2 * refusedAgainNs), REFUSED_AGAIN_MAX_NS);
            term.after(refusedAgainNs, () -> then.accept(possible));
        }
    }

    private String whatEndsTheWait(List<Integer> shards) {
        return "takes no logon as shards " + shards
                + ", so the cluster cannot tell whether a restore forgot one of them,"
                + " and takes no order. If the account has never had more than " + shards.get(0)
                + " order sessions, set"
                + " 'sessions: " + shards.get(0)
                + "' for this venue in the cluster's file, and no start will wait for this"
                + " again. To go on now: crossvenue admin waive " + name
                + ", with --nothing-restored if every router started on its own current data";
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
