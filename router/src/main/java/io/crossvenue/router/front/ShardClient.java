package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.Inbox;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.WireCodec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One front's way to one shard. It stays linked to every replica, sends calls to the one that leads in the highest term,
 * and sends the unanswered ones again when that changes, which every call is made to bear.
 */
final class ShardClient {
    private static final int PENDING_MAX = 20_000;
    private static final int HELD_MAX = 10_000;
    private static final long CALL_NS = 4_000 * Time.MILLIS;

    /** Long enough for an election. After that, calls are refused at once until there is a leader. */
    private static final long LEADERLESS_NS = 1_500 * Time.MILLIS;

    private static final long CHECK_NS = 50 * Time.MILLIS;

    private final Host host;
    private final Loop loop;
    private final int shard;
    private final Map<Link, Notice.Role> roles = new LinkedHashMap<>();
    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private final Map<Long, Follower> followers = new LinkedHashMap<>();
    private final Deque<Held> held = new ArrayDeque<>();
    private final Throttle throttle;
    private Desk desk = Desk.EMPTY;
    private @Nullable Link leader;
    private int submits;
    private long term;
    private boolean caughtUp;
    private long leaderlessSinceNs;
    private long lastId;
    private boolean checking;

    /** A stream's place on this shard. */
    interface Follower {
        /** It must follow again, under a new id. */
        void lost();

        void changes(Notice.Changes changes);

        /** Nothing that it has not heard has changed through this version. */
        void quietThrough(long version);
    }

    private record Held(Link link, Notice notice) {}

    private static final class Pending {
        final CallEnvelope envelope;
        final byte[] frame;
        final long sinceNs;
        final CompletableFuture<Notice> answer = new CompletableFuture<>();

        /** Attempts that a leader may have acted on. */
        int unanswered;

        Pending(CallEnvelope envelope, long sinceNs) {
            this.envelope = envelope;
            frame = CallEncoder.encode(envelope);
            this.sinceNs = sinceNs;
        }

        boolean isSubmit() {
            return envelope.call() instanceof Call.Submit;
        }
    }

    ShardClient(Host host, Loop loop, int shard) {
        this.host = host;
        this.loop = loop;
        this.shard = shard;
        leaderlessSinceNs = loop.nowNs();
        throttle = new Throttle(loop.nowNs());
    }

    void link(Peers peers, List<Integer> replicas) {
        replicas.forEach(router -> peers.keepLinked(router, CallEnvelope.service(shard), loop, new Notices()));
    }

    /** Whether a leader is in reach, and nothing that it says is being held back. */
    boolean hearsLeader() {
        return leader != null && !behind(leader);
    }

    /** Whether a leader is in reach, and this front has had its desk at some time since it was found. */
    boolean hasCaughtUp() {
        return leader != null && caughtUp;
    }

    boolean reopening() {
        Notice.Role role = roles.get(leader);
        return role != null && role.reopening();
    }

    void deskHeard(Desk newer) {
        desk = newer;
        release();
    }

    Stream<Front.ReplicaView> replicas() {
        return roles.entrySet().stream()
                .map(each -> new Front.ReplicaView(
                        shard,
                        each.getKey().router(),
                        each.getValue().status(),
                        each.getValue().contact()));
    }

    <T extends Notice> CompletableFuture<T> call(String by, DeskVersion checkedAt, Call call, Class<T> answer) {
        Pending sent;
        try {
            sent = new Pending(new CallEnvelope(++lastId, by, checkedAt, call), loop.nowNs());
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        if (pending.size() >= (call instanceof Call.Cancel ? 2 : 1) * PENDING_MAX) {
            host.count(RouterEvent.OVERLOADED);
            fail(sent, new Refusal(Kind.UNAVAILABLE, "this router has too many calls waiting for shard " + shard));
        } else if (givenUp()) {
            fail(sent, noLeader());
        } else if (sent.isSubmit() && !throttle.admits(submits, loop.nowNs())) {
            host.count(RouterEvent.OVERLOADED);
            fail(sent, overloaded());
        } else {
            pending.put(sent.envelope.id(), sent);
            submits += sent.isSubmit() ? 1 : 0;
            send(sent);
            checkSoon();
        }
        return sent.answer.thenApply(answer::cast);
    }

    /** Returns the id under which it follows. */
    long follow(String trader, long afterVersion, Follower follower) {
        followers.put(++lastId, follower);
        tell(lastId, new Call.Follow(trader, afterVersion));
        return lastId;
    }

    void unfollow(String trader, long id) {
        followers.remove(id);
        tell(id, new Call.Unfollow(trader));
    }

    private void tell(long id, Call call) {
        if (leader != null) {
            leader.send(WireCodec.encode(new CallEnvelope(id, "", DeskVersion.NONE, call)));
        }
    }

    private void send(Pending call) {
        if (leader != null) {
            call.unanswered++;
            leader.send(call.frame);
        }
    }

    private void chooseLeader() {
        Link best = null;
        long bestTerm = 0;
        for (Map.Entry<Link, Notice.Role> each : roles.entrySet()) {
            if (each.getValue().leadingTerm() > bestTerm && each.getValue().leadingTerm() >= term) {
                best = each.getKey();
                bestTerm = each.getValue().leadingTerm();
            }
        }
        if (Objects.equals(best, leader) && (best == null || bestTerm == term)) {
            return;
        }
        leader = best;
        if (best == null) {
            leaderlessSinceNs = loop.nowNs();
            return;
        }
        term = bestTerm;
        caughtUp = false;
        for (Pending call : pending.values()) {
            if (call.unanswered > 0) {
                host.count(RouterEvent.CALL_REPEATED_TO_NEW_LEADER);
            }
            send(call);
        }
        List<Follower> lost = List.copyOf(followers.values());
        followers.clear();
        lost.forEach(Follower::lost);
    }

    /**
     * A leader checks the key of a call that names its caller. Anything else that it says waits until this front has the
     * leader's desk, in which the key of whoever would hear it may be revoked.
     */
    private void heard(Link link, Notice notice) {
        Pending call = pending.get(notice.id());
        if ((call != null && !call.envelope.by().isEmpty()) || (held.isEmpty() && !behind(link))) {
            answered(link, notice);
        } else if (held.size() < HELD_MAX) {
            held.add(new Held(link, notice));
        } else {
            link.close(); // Streams resume from their cursors, and calls are sent again.
        }
    }

    private void release() {
        caughtUp |= hearsLeader();
        while (!held.isEmpty() && !behind(held.getFirst().link)) {
            Held next = held.removeFirst();
            answered(next.link, next.notice);
        }
    }

    private boolean behind(Link link) {
        Notice.Role role = roles.get(link);
        return role != null && !desk.past().supersedes(role.desk());
    }

    private void answered(Link link, Notice notice) {
        Pending call = pending.get(notice.id());
        if (call == null) {
            followed(link, notice);
        } else if (notice instanceof Notice.NotLeading) {
            call.unanswered--;
        } else if (notice instanceof Notice.Refused refused) {
            remove(call);
            call.unanswered--;
            fail(call, new Refusal(refused.kind(), refused.detail()));
        } else if (notice instanceof Notice.Shed) {
            remove(call);
            call.unanswered--;
            throttle.shed(submits, loop.nowNs());
            fail(call, overloaded());
        } else {
            remove(call);
            if (call.isSubmit()) {
                throttle.taken();
            }
            call.answer.complete(notice);
        }
    }

    private void remove(Pending call) {
        pending.remove(call.envelope.id());
        submits -= call.isSubmit() ? 1 : 0;
    }

    private void followed(Link link, Notice notice) {
        Follower follower = followers.get(notice.id());
        if (follower != null && notice instanceof Notice.Changes changes) {
            if (changes.more()) {
                followers.remove(notice.id());
            }
            follower.changes(changes);
        } else if (follower != null && notice instanceof Notice.Refused) {
            followers.remove(notice.id());
            follower.lost();
        } else if (notice instanceof Notice.Changes changes && !changes.orders().isEmpty()) {
            // The stream closed while its catch-up was under way, so its farewell came too early.
            link.send(WireCodec.encode(new CallEnvelope(
                    notice.id(),
                    "",
                    DeskVersion.NONE,
                    new Call.Unfollow(changes.orders().get(0).key().trader()))));
        }
    }

    /** Safety rule 8: once any attempt may have been appended, the only refusals are those that speak for all attempts. */
    private void fail(Pending call, Refusal refusal) {
        boolean forAllAttempts = refusal.kind() == Kind.NEVER_ENTERED || refusal.kind() == Kind.FORGOTTEN;
        if (call.unanswered > 0 && call.envelope.call().writes() && !forAllAttempts) {
            host.count(RouterEvent.OUTCOME_UNKNOWN);
            call.answer.completeExceptionally(
                    new Refusal(Kind.OUTCOME_UNKNOWN, "it may have been saved, so repeat it: " + refusal.detail()));
        } else {
            call.answer.completeExceptionally(refusal);
        }
    }

    private void checkSoon() {
        if (!checking && !pending.isEmpty()) {
            checking = true;
            loop.schedule(CHECK_NS, this::check);
        }
    }

    private void check() {
        checking = false;
        List<Pending> late = pending.values().stream()
                .takeWhile(call -> givenUp() || loop.nowNs() - call.sinceNs > CALL_NS)
                .toList();
        late.forEach(this::remove);
        late.forEach(call -> fail(
                call,
                leader == null
                        ? noLeader()
                        : new Refusal(Kind.UNAVAILABLE, "the leader of shard " + shard + " did not answer in time")));
        checkSoon();
    }

    private boolean givenUp() {
        return leader == null && loop.nowNs() - leaderlessSinceNs > LEADERLESS_NS;
    }

    private Refusal overloaded() {
        return new Refusal(Kind.UNAVAILABLE, "shard " + shard + " has more new orders than it can take");
    }

    private Refusal noLeader() {
        return new Refusal(Kind.UNAVAILABLE, "shard " + shard + " has no leader in reach of this router");
    }

    private final class Notices extends Inbox<Notice> {
        Notices() {
            super(Notice.class);
        }

        @Override
        protected void linked(Link link) {}

        @Override
        protected void received(Link link, Notice notice) {
            if (notice instanceof Notice.Role role) {
                roles.put(link, role);
                chooseLeader();
                release();
                if (link.equals(leader) && held.isEmpty()) {
                    followers.values().forEach(follower -> follower.quietThrough(role.version()));
                }
            } else {
                heard(link, notice);
            }
        }

        @Override
        protected void unlinked(Link link) {
            roles.remove(link);
            held.removeIf(each -> each.link.equals(link));
            chooseLeader();
            release();
        }
    }
}
