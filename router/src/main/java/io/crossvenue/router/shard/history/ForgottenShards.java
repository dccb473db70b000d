package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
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
import io.crossvenue.router.venues.SessionProbe;
import io.crossvenue.router.venues.SessionProbe.Finding;
import io.crossvenue.router.venues.SessionPull;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shard 0's check, after a start with no witness, that one venue has no child of a shard which a restore forgot. It asks about each
 * shard that the cluster's file allows and the placement lacks. One that has children is added again, and its own check then names
 * and cancels them. The venue stays unchecked until every such shard is accounted for: a refused logon proves nothing.
 */
final class ForgottenShards {

    private static final Logger LOG = LoggerFactory.getLogger(ForgottenShards.class);
    private static final long AGAIN_NS = 100 * Time.MILLIS;
    private static final long ADD_AGAIN_NS = 3_000 * Time.MILLIS;
    private static final long REFUSED_AGAIN_NS = 1_000 * Time.MILLIS;
    private static final long REFUSED_AGAIN_MAX_NS = 30_000 * Time.MILLIS;

    /** Longer than a shard takes to begin while all its routers run. */
    private static final long FOUNDING_NS = 5_000 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final RouterSettings.VenueEndpoint venue;
    private final String name;

    /** The shards of which the venue has listed no child, since the start that {@link #serial} names. */
    private final Set<Integer> childless = new HashSet<>();

    /** By shard, of those that cannot begin. */
    private final Map<Integer, SessionPull> pulls = new HashMap<>();

    private long serial;

    /** The highest shard of which the venue has shown a child. */
    private int highestSeen;

    /** The last wait after a round that learned nothing, or 0. */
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
                    .filter(shard -> shard < context.settings().membership().shards() + Membership.ADDED_SHARDS_MAX)
                    .forEach(this::seen);
        }
    }

    /**
     * Call it when the venue has listed to shard 0.
     *
     * @param done runs at once, unless a search is due
     * @param refused runs instead if the venue leaves shards in doubt, and is given the time until the next try
     */
    void search(Runnable done, LongConsumer refused) {
        if (!isDue()) {
            done.run();
            return;
        }
        if (serial != restart().serial()) {
            serial = restart().serial();
            childless.clear();
        }
        searchFrom(context.shards(ahead().desk()).count(), done, refused);
    }

    private boolean isDue() {
        return ahead().ids().shard() == 0 && restart().unchecked().contains(name);
    }

    /** The shards before this one are accounted for. */
    private void searchFrom(int shard, Runnable done, LongConsumer refused) {
        if (shard < context.shardsPlaced()) {
            awaitCheck(shard, term.nowNs(), () -> searchFrom(shard + 1, done, refused), refused);
            return;
        } else if (shard <= highestSeen) {
            LOG.error(
                    "{} has children of shard {}, which the cluster has forgotten. Adding it again", name, highestSeen);
            context.host().count(RouterEvent.FORGOTTEN_SHARD_FOUND);
            add(highestSeen + 1, 0, () -> searchFrom(shard, done, refused));
            return;
        }
        List<Integer> inDoubt = IntStream.range(shard, context.growth().maxShards())
                .filter(each -> !childless.contains(each))
                .boxed()
                .toList();
        if (inDoubt.isEmpty() || venue.guarantees().listsAllShards()) {
            done.run();
        } else {
            probe(inDoubt, () -> searchFrom(shard, done, refused), refused);
        }
    }

    /** Probes can take each other's sessions, so a round in which any got in is followed by another. */
    private void probe(List<Integer> shards, Runnable goOn, LongConsumer refused) {
        Map<Integer, Finding> findings = new HashMap<>();
        for (int shard : shards) {
            term.logOnAs(
                    shard,
                    venue,
                    dial -> new SessionProbe(
                            context.host(),
                            term,
                            terms(),
                            new OrderIds(ahead().ids().cluster(), shard),
                            context.settings().archive().retentionMillis() * 1_000,
                            venue.adapter(),
                            dial,
                            finding -> term.after(0, () -> {
                                findings.put(shard, finding);
                                if (findings.size() == shards.size()) {
                                    conclude(findings, goOn, refused);
                                }
                            })));
        }
    }

    private void conclude(Map<Integer, Finding> findings, Runnable goOn, LongConsumer refused) {
        findings.forEach((shard, finding) -> {
            if (finding == Finding.NONE) {
                childless.add(shard);
            } else if (finding == Finding.CHILDREN) {
                seen(shard);
            }
        });
        if (findings.values().stream().anyMatch(finding -> finding != Finding.UNKNOWN)) {
            refusedAgainNs = 0;
            term.after(findings.containsValue(Finding.UNKNOWN) ? AGAIN_NS : 0, goOn);
            return;
        }
        // The first refusal may only mean that the venue is slow to free a session.
        if (refusedAgainNs == REFUSED_AGAIN_NS) {
            term.alert(name, whatEndsTheWait(findings.keySet().stream().sorted().toList()));
        }
        refusedAgainNs = Math.min(Math.max(REFUSED_AGAIN_NS, 2 * refusedAgainNs), REFUSED_AGAIN_MAX_NS);
        refused.accept(refusedAgainNs);
    }

    private String whatEndsTheWait(List<Integer> shards) {
        return "takes no logon as shards " + shards
                + ", so the cluster cannot tell whether a restore forgot one of them."
                + " If it has never had more than " + context.shardsPlaced() + ", write 'maxShards: "
                + context.shardsPlaced() + "' in every router's file, and restart the routers one at a time."
                + " To trade meanwhile: crossvenue admin waive " + name
                + ", with --nothing-restored if every router started on its own current data";
    }

    private void seen(int shard) {
        highestSeen = Math.max(highestSeen, shard);
    }

    /** A shard that cannot begin must not keep the children of later shards alive, whether or not those have been found yet. */
    private void awaitCheck(int shard, long sinceNs, Runnable then, LongConsumer refused) {
        Runnable again = () -> term.after(AGAIN_NS, () -> awaitCheck(shard, sinceNs, then, refused));
        boolean overdue = term.nowNs() - sinceNs > FOUNDING_NS;
        if (overdue) {
            IntStream.range(1, context.shardsPlaced()).filter(this::isFounding).forEach(this::cancelChildrenOf);
        }
        if (!isFounding(shard)) {
            askWhetherChecked(shard, then, again);
        } else if (overdue && pulls.values().stream().allMatch(SessionPull::isDone)) {
            searchFrom(context.shardsPlaced(), again, refused);
        } else {
            again.run();
        }
    }

    /** A shard that has yet to begin has sent no child, so any that is live is from a life that the cluster has forgotten. */
    private void cancelChildrenOf(int shard) {
        SessionPull last = pulls.get(shard);
        boolean forgotten =
                shard == highestSeen || (last != null && last.report().found() > 0);
        if (forgotten && ahead().history().lastLossMicros() < restart().atMicros()) {
            term.leader.propose(new HistoryCommand.HistoryLost(
                    0,
                    0,
                    name + " has children of shard " + shard
                            + ", which has yet to begin again. 'crossvenue admin placement' shows what it waits for"));
        }
        if (last == null || (last.isDone() && !last.report().failure().isEmpty())) {
            pulls.put(
                    shard,
                    term.logOnAs(
                            shard,
                            venue,
                            dial -> new SessionPull(
                                    context.host(),
                                    term,
                                    terms(),
                                    ahead().ids().cluster(),
                                    shard,
                                    context.shardsPlaced(),
                                    venue.adapter(),
                                    dial)));
        }
    }

    private void askWhetherChecked(int shard, Runnable then, Runnable otherwise) {
        context.health()
                .ask(
                        shard,
                        (health, desk) -> term.execute(() -> {
                            if (health != null && hasChecked(health)) {
                                then.run();
                            } else {
                                otherwise.run();
                            }
                        }));
    }

    private boolean hasChecked(ShardHealth health) {
        return OtherShardsLoss.isOnTheDesk(context, ahead(), health)
                && !health.uncheckedVenues().contains(name);
    }

    /** Fronts ask no shard about a repeat until it is founded. */
    private boolean isFounding(int shard) {
        return context.growth().placement().shard(shard).isFounding();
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

    private VenueTerms terms() {
        return term.leader.gateway(name).terms();
    }

    private HistoryState.Restart restart() {
        return ahead().history().restart();
    }

    private Ledger ahead() {
        return term.leader.ahead();
    }
}
