package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.replication.Replica;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.speed.SpeedMessage;
import io.crossvenue.router.speed.SpeedRanking;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Hands a shard over when its {@link SpeedRanking} shows that orders would be quicker elsewhere, and says why in an alert. */
public final class SlowLeader {
    private static final int FIRST_TERM_SECONDS = 5;
    private static final int TERM_SECONDS_MAX = 300;
    private static final long SUCCESSOR_DIALS_NS = 300 * Time.MILLIS;

    /** An overloaded router's threads are late by about this much, so orders wait before they even reach its queue. */
    private static final long OVERLOADED_WAIT_NS = 50 * Time.MILLIS;

    private final RouterContext context;
    private final VenueReach reach;
    private final SpeedRanking ranking = new SpeedRanking();
    private int secondsLed;

    /** It doubles with each such handover, so that trouble which moves about cannot keep the lead moving. */
    private int shortestTermSeconds = FIRST_TERM_SECONDS;

    public SlowLeader(RouterContext context, VenueReach reach) {
        this.context = context;
        this.reach = reach;
    }

    /** Contact with the venues counts for more than speed. Among quick routers, a slow one prefers those that are willing. */
    public int fitnessOf(int router) {
        boolean preferred = ranking.isQuick(self()) || ranking.isWilling(router);
        return 3 * reach.fitnessOf(router) + (ranking.isQuick(router) ? (preferred ? 2 : 1) : 0);
    }

    /** Call it each second. The term is null unless this replica leads. */
    public void consider(
            Map<Integer, SpeedMessage.Figures> figures,
            List<Integer> replicas,
            @Nullable LeaderTerm term,
            long orderWaitNs,
            Replica replica) {
        boolean overloaded = term != null && replica.isOverloaded(self());
        ranking.add(
                overloaded ? withoutOwnLinks(figures) : figures,
                replicas,
                Math.max(orderWaitNs, overloaded ? OVERLOADED_WAIT_NS : 0));
        secondsLed = term == null ? 0 : secondsLed + 1;
        Optional<String> reason = ranking.reasonToLeave(self());
        if (term == null
                || reason.isEmpty()
                || secondsLed < shortestTermSeconds
                || replicas.stream()
                        .noneMatch(other -> reach.isReady(other)
                                && ranking.isWilling(other)
                                && !replica.isOverloaded(other)
                                && fitnessOf(other) > fitnessOf(self()))) {
            return;
        }
        secondsLed = 0;
        shortestTermSeconds = Math.min(2 * shortestTermSeconds, TERM_SECONDS_MAX);
        context.host().count(RouterEvent.SLOW_LEADER_LEFT);
        term.leader.propose(new ShardCommand.Alert(
                "speed", "Router " + self() + " hands over to a quicker router: " + reason.get()));
        replica.announceHandOver();
        term.whenCommitted(() -> term.after(SUCCESSOR_DIALS_NS, replica::handOverToFitter));
    }

    /** An overloaded leader's round trips show its load, which would follow the lead. Without them, only its processors count. */
    private Map<Integer, SpeedMessage.Figures> withoutOwnLinks(Map<Integer, SpeedMessage.Figures> figures) {
        Map<Integer, SpeedMessage.Figures> kept = new TreeMap<>(figures);
        kept.computeIfPresent(
                self(),
                (self, own) -> new SpeedMessage.Figures(Map.of(), 0, Map.of(), 0, own.processors(), own.stance()));
        return kept;
    }

    private int self() {
        return context.settings().membership().self();
    }
}
