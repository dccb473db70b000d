package io.crossvenue.router.front;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.MessageLink;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One front's links to every replica of one shard. It knows the leader, which is the one that leads in the highest term,
 * and the source for reads, which is this router's own replica whenever that keeps up.
 */
final class ShardLinks {
    /** Added to the rank of a leader on another router, whose thread is better spent on orders. */
    private static final long OTHERS_LEADER = 1L << 32;

    private final Host host;
    private final Loop loop;
    private final int self;
    private final Listener listener;
    private final List<LinkedReplica> replicas = new ArrayList<>();
    private Desk desk = Desk.EMPTY;
    private @Nullable LinkedReplica leader;
    private @Nullable LinkedReplica source;
    private long term;
    private boolean caughtUp;
    private long lastId;
    private long newestAtLastCheck;
    private long dueVersion;
    private long seenVersion;
    private int shardsTold;
    private Desk clearAt = Desk.EMPTY;
    private Consumer<List<DeskStop>> watcher = stops -> {};

    /** Hears the replicas. */
    interface Listener {
        /** The leader or its term has changed, or there is none. */
        void leaderChanged();

        /** The same leader has begun to take new orders, as it does once the venues have been checked after a power cut, or has stopped. */
        void leaderOpenedOrClosed();

        /** A replica that can vote has come into reach, or has ended its recovery. */
        void voterReturned();

        void sourceChanged();

        /** Whether this notice tells nothing to a caller whose key the replica has not checked. */
        boolean keyWasChecked(Notice notice);

        void heard(Notice notice);

        /** The source has sent every change through this version. */
        void quietThrough(long version);
    }

    ShardLinks(Host host, Loop loop, int self, Listener listener) {
        this.host = host;
        this.loop = loop;
        this.self = self;
        this.listener = listener;
    }

    /** Call it on the loop. */
    void start() {
        loop.schedule(Notice.Role.EVERY_NS, this::check);
    }

    /** It runs after each word of a replica's role, before anything that followed that word, with any stops that are news. */
    void watch(Consumer<List<DeskStop>> roles) {
        watcher = roles;
    }

    /** Each replica's link needs its own. */
    MessageLink.Handler<Notice, CallEnvelope> newHandler() {
        return new Notices();
    }

    long nextId() {
        return ++lastId;
    }

    Desk desk() {
        return desk;
    }

    @Nullable
    LinkedReplica leader() {
        return leader;
    }

    @Nullable
    LinkedReplica source() {
        return source;
    }

    /** As {@link #source}, unless the leader hears a venue that the source does not. */
    @Nullable
    LinkedReplica sourceOfBooks() {
        return source == null
                        || (leader != null
                                && !source.role()
                                        .contact()
                                        .venues()
                                        .containsAll(leader.role().contact().venues()))
                ? leader
                : source;
    }

    /** The newest version that a sound replica had applied when one last spoke; 0 if none has. */
    long seenVersion() {
        return seenVersion;
    }

    /** The newest desk at which a replica has denied {@link Notice.Role#mustBeAsked}. That stays true of its contracts. */
    Desk clearAt() {
        return clearAt;
    }

    /** The most open shards that a replica has told of. */
    int shardsTold() {
        return shardsTold;
    }

    List<LinkedReplica> replicas() {
        return replicas;
    }

    /** Whether a leader is in reach, and nothing that it says is being held back. */
    boolean hearsLeader() {
        return leader != null && !leader.ahead(desk);
    }

    /** Whether a leader is in reach, and this front has had its desk at some time since it was found. */
    boolean hasCaughtUp() {
        return leader != null && caughtUp;
    }

    /** As {@link #hasCaughtUp}, and that leader is known to have had its majority lately. */
    boolean isServed() {
        return leader != null && caughtUp && leader.hasMajority();
    }

    boolean readsOwnReplica() {
        return source != null && source.link.router() == self;
    }

    void deskHeard(Desk newer) {
        desk = newer;
        clearAt = desk.forked() ? Desk.EMPTY : clearAt;
        replicas.forEach(this::noteIfClear);
        caughtUp |= hearsLeader();
        List.copyOf(replicas).forEach(this::release);
    }

    /** A forked desk's version does not tell which copy a replica follows, and the pick may end either history. */
    private void noteIfClear(LinkedReplica replica) {
        if (!desk.forked()
                && !replica.role().mustBeAsked()
                && replica.role().desk().equals(desk.version())) {
            clearAt = desk;
        }
    }

    private void release(LinkedReplica replica) {
        for (Notice next = replica.release(desk); next != null; next = replica.release(desk)) {
            listener.heard(next);
        }
    }

    private void choose() {
        chooseLeader();
        caughtUp |= hearsLeader();
        chooseSource();
    }

    private void chooseLeader() {
        LinkedReplica best = null;
        long bestTerm = 0;
        for (LinkedReplica each : replicas) {
            if (each.role().leadingTerm() > bestTerm && each.role().leadingTerm() >= term) {
                best = each;
                bestTerm = each.role().leadingTerm();
            }
        }
        if (!Objects.equals(best, leader) || (best != null && bestTerm != term)) {
            leader = best;
            term = Math.max(term, bestTerm);
            caughtUp = false;
            listener.leaderChanged();
        }
    }

    private void chooseSource() {
        LinkedReplica current = source != null && replicas.contains(source) && !source.recovering() ? source : null;
        boolean stays = current != null && current.keepsUp();
        LinkedReplica best = current == null ? leader : current;
        long bestRank = Long.MAX_VALUE;
        // A source that keeps up gives way only to the own replica, or to a follower if it is another router's leader.
        long rankToMove = !stays ? Long.MAX_VALUE : othersLeader(best) ? OTHERS_LEADER : 1;
        for (LinkedReplica each : replicas) {
            long rank = rank(each);
            if (each.ready() && rank < bestRank && rank < rankToMove) {
                best = each;
                bestRank = rank;
            }
        }
        if (!Objects.equals(best, source)) {
            if (current != null && !stays) {
                host.count(RouterEvent.LAGGING_REPLICA_LEFT);
            }
            source = best;
            listener.sourceChanged();
        }
    }

    /** Lower is better. This router's own is 0, and routers that have none spread out over the followers. */
    private long rank(LinkedReplica replica) {
        int router = replica.link.router();
        long spread = router == self ? 0 : 1 + Math.floorMod(router + self, replicas.size());
        return spread + (othersLeader(replica) ? OTHERS_LEADER : 0) + (replica.onProbation() ? 2 * OTHERS_LEADER : 0);
    }

    private boolean othersLeader(@Nullable LinkedReplica replica) {
        return replica != null && replica.equals(leader) && replica.link.router() != self;
    }

    /** Lag is counted in checks, so that a pause of this process is not held against a replica. */
    private void check() {
        long newest = 0;
        for (LinkedReplica each : replicas) {
            each.check(dueVersion);
            newest = each.recovering() ? newest : Math.max(newest, each.role().version());
        }
        dueVersion = newestAtLastCheck;
        newestAtLastCheck = newest;
        chooseSource();
        start();
    }

    private final class Notices implements MessageLink.Handler<Notice, CallEnvelope> {
        private @Nullable MessageLink<CallEnvelope> link;
        private @Nullable LinkedReplica replica;

        @Override
        public void linked(MessageLink<CallEnvelope> opened) {
            link = opened;
        }

        /**
         * A replica checks the key of a call that names its caller. Anything else that it says waits until this front
         * has that replica's desk, in which the key of whoever would hear it may be revoked.
         */
        @Override
        public void received(Notice notice) {
            if (notice instanceof Notice.Role role) {
                announced(role);
                return;
            }
            LinkedReplica from = Objects.requireNonNull(replica);
            if (notice instanceof Notice.RoleAgain again) {
                announced(again.after(from.role()));
            } else if ((from.holdsNothing() && !from.ahead(desk)) || listener.keyWasChecked(notice)) {
                listener.heard(notice);
            } else {
                from.hold(notice);
            }
        }

        private void announced(Notice.Role role) {
            boolean sameStops = replica != null && replica.role().stops().equals(role.stops());
            boolean wasAway = replica == null || replica.recovering();
            if (replica == null) {
                replica = new LinkedReplica(loop, Objects.requireNonNull(link), role);
                replicas.add(replica);
            }
            LinkedReplica from = replica;
            boolean wasClosed = from.role().reopening();
            from.announced(role);
            shardsTold = Math.max(shardsTold, role.shards());
            noteIfClear(from);
            if (from.equals(leader) && role.reopening() != wasClosed) {
                listener.leaderOpenedOrClosed();
            }
            if (wasAway && !from.recovering()) {
                listener.voterReturned();
            }
            seenVersion = replicas.stream()
                    .filter(each -> !each.recovering())
                    .mapToLong(each -> each.role().version())
                    .max()
                    .orElse(seenVersion);
            choose();
            watcher.accept(sameStops ? List.of() : role.stops());
            release(from);
            if (from.equals(source) && from.holdsNothing()) {
                listener.quietThrough(role.version());
            }
        }

        @Override
        public void unlinked() {
            replicas.remove(replica);
            replica = null;
            choose();
        }
    }
}
