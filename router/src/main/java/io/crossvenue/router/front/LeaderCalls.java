package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.cancel.DismissedIds;
import io.crossvenue.core.gateway.LiveInquiry;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One front's calls to one shard's leader. Those that are unanswered go again to its successor, which every call is made to bear. */
final class LeaderCalls {
    /** How long a call or a read waits for its answer. */
    static final long PATIENCE_NS = 4_000 * Time.MILLIS;

    static final long CHECK_NS = 50 * Time.MILLIS;
    static final int PENDING_MAX = 20_000;

    /** Long enough for an election. After that, calls are refused at once until there is a leader. */
    private static final long LEADERLESS_NS = 1_500 * Time.MILLIS;

    private final Host host;
    private final Loop loop;
    private final int shard;
    private final ShardLinks links;
    private final Map<Long, Pending<?>> pending = new LinkedHashMap<>();
    private final Throttle throttle;
    private final Refusal overloaded;
    private final Refusal dismissed = DismissedIds.refusal();
    private final FloodRefusals floodRefusals;
    private int submits;
    private int cancels;
    private long leaderlessSinceNs;
    private boolean checking;

    private final class Pending<T> {
        final CallEnvelope envelope;
        final byte[] frame;
        final long sinceNs;
        final long arrivedNs;
        final Function<Notice, T> result;
        final CompletableFuture<T> answer = new PendingAnswer<>(() -> abandon(this));

        /** Attempts that a leader may have acted on. */
        int unanswered;

        Pending(CallEnvelope envelope, long sinceNs, long waitedNs, Function<Notice, T> result) {
            this.envelope = envelope;
            frame = CallEncoder.encode(envelope);
            this.sinceNs = sinceNs;
            arrivedNs = sinceNs - waitedNs;
            this.result = result;
        }

        boolean isSubmit() {
            return envelope.call() instanceof Call.Submit;
        }

        boolean isCancel() {
            return cancels(envelope.call());
        }

        /** A leader asks the venue before it proposes a settlement. */
        long patienceNs() {
            return PATIENCE_NS + (envelope.call() instanceof Call.SettleByHand ? LiveInquiry.PATIENCE_NS : 0);
        }

        void complete(Notice notice) {
            answer.complete(result.apply(notice));
        }
    }

    LeaderCalls(Host host, Loop loop, int shard, int shards, ShardLinks links) {
        this.host = host;
        this.loop = loop;
        this.shard = shard;
        this.links = links;
        leaderlessSinceNs = loop.nowNs();
        throttle = new Throttle(loop.nowNs(), shards);
        overloaded = new Refusal(
                Kind.FLOODED, "shard " + shard + " has more new orders than it can take, and you have had your share");
        floodRefusals = new FloodRefusals(
                loop::nowNs,
                (task, delayNs) -> loop.schedule(delayNs, task),
                refused -> call("", refused, Notice.Dismissed.class::cast));
    }

    <T> CompletableFuture<T> call(String by, Call call, Function<Notice, T> result) {
        return call(by, call, Timing.NONE, result);
    }

    <T> CompletableFuture<T> call(String by, Call call, Timing timing, Function<Notice, T> result) {
        return call(by, call, timing, 0, result);
    }

    /** @param waitedNs for this thread, which shows an overload as any other wait does */
    <T> CompletableFuture<T> call(String by, Call call, Timing timing, long waitedNs, Function<Notice, T> result) {
        long nowNs = loop.nowNs();
        CallEnvelope envelope = new CallEnvelope(
                links.nextId(),
                by,
                links.desk().version(),
                call,
                timing,
                links.desk().stopTokens());
        Pending<T> sent;
        try {
            CallEncoder.check(call);
            Refusal noRoom = noRoom(call);
            if (noRoom != null) {
                return CompletableFuture.failedFuture(noRoom);
            } else if (call instanceof Call.Submit submit
                    && !throttle.admits(links.desk().holderOf(by, submit.terms()), submits, nowNs)) {
                host.count(RouterEvent.OVERLOADED);
                CompletableFuture<T> refused = new CompletableFuture<>();
                turnAway(submit, refused::completeExceptionally);
                return refused;
            }
            sent = new Pending<>(envelope, nowNs, waitedNs, result);
        } catch (Refusal invalid) {
            return CompletableFuture.failedFuture(invalid);
        }
        pending.put(envelope.id(), sent);
        submits += sent.isSubmit() ? 1 : 0;
        cancels += sent.isCancel() ? 1 : 0;
        send(sent);
        checkSoon();
        return sent.answer;
    }

    /** A cancel is never refused for room, and takes none. Each connection bounds its own, by waiting before it sends more. */
    private @Nullable Refusal noRoom(Call call) {
        if (!cancels(call) && pending.size() - cancels >= room(call)) {
            host.count(RouterEvent.OVERLOADED);
            return new Refusal(RefusalCode.NO_CAPACITY, "this router has too many calls waiting for shard " + shard);
        }
        return givenUp() ? noLeader() : null;
    }

    /** Quotes leave room for orders, orders for renewals, and those for operators and read indexes. */
    private static int room(Call call) {
        if (call instanceof Call.ShowQuote) {
            return PENDING_MAX / 10;
        } else if (call instanceof Call.Submit || call instanceof Call.Amend) {
            return PENDING_MAX;
        }
        return call instanceof Call.RenewLease ? PENDING_MAX + PENDING_MAX / 2 : 3 * PENDING_MAX;
    }

    private static boolean cancels(Call call) {
        return call instanceof Call.Cancel
                || call instanceof Call.CancelOrBar
                || call instanceof Call.CancelAll
                || call instanceof Call.RuleOut;
    }

    /**
     * A submit with an {@code enterBy} says itself how long it is to be repeated, so it is never dismissed. Nor is a stale FIX
     * message, whose order may have traded and been removed since.
     */
    private void turnAway(Call.Submit submit, Consumer<Refusal> refuse) {
        OrderOptions options = submit.terms().options();
        boolean stale = options.fix() != null && options.deadlineMicros() < loop.wallMicros();
        if (options.enterByMicros() != 0 || stale) {
            refuse.accept(overloaded);
        } else {
            floodRefusals.refuse(submit.key(), forGood -> refuse.accept(forGood ? dismissed : overloaded));
        }
    }

    boolean flooded() {
        return !throttle.calm(loop.nowNs());
    }

    /** Calls wait for a leader again, however long there has been none. */
    void expectElection() {
        leaderlessSinceNs = loop.nowNs();
    }

    /** Traders save orders up for as long as none is taken, so an outage lasts until the leader has reopened its shard. */
    void noteOutage() {
        LinkedReplica leader = links.leader();
        throttle.leaderChanged(leader != null && !leader.role().reopening(), loop.nowNs());
    }

    void leaderChanged() {
        noteOutage();
        if (links.leader() == null) {
            expectElection();
            return;
        }
        for (Pending<?> call : pending.values()) {
            if (call.unanswered > 0) {
                host.count(RouterEvent.CALL_REPEATED_TO_NEW_LEADER);
            }
            send(call);
        }
    }

    boolean keyWasChecked(long id) {
        Pending<?> call = pending.get(id);
        return call != null && (!call.envelope.by().isEmpty() || call.envelope.call() instanceof Call.ReadIndex);
    }

    void heard(Notice notice) {
        Pending<?> call = pending.get(notice.id());
        if (call == null) {
            return;
        } else if (notice instanceof Notice.NotLeading) {
            call.unanswered--;
        } else if (notice instanceof Notice.Refused refused) {
            remove(call);
            call.unanswered--;
            noteDelay(call, false);
            fail(call, refused.refusal());
        } else if (notice instanceof Notice.Shed) {
            remove(call);
            call.unanswered--;
            throttle.shed(submits, loop.nowNs());
            turnAway((Call.Submit) call.envelope.call(), refusal -> fail(call, refusal));
        } else {
            remove(call);
            noteDelay(call, notice instanceof Notice.One one && one.changed());
            call.complete(notice);
        }
    }

    private void noteDelay(Pending<?> call, boolean madeOrder) {
        if (!call.isSubmit()) {
            return;
        }
        long nowNs = loop.nowNs();
        LinkedReplica leader = links.leader();
        if (leader != null && leader.role().bearsRush()) {
            throttle.delayExplained();
        }
        if (madeOrder) {
            throttle.taken(nowNs - call.arrivedNs, submits, nowNs);
        } else {
            throttle.madeNoOrder(nowNs - call.arrivedNs, submits, nowNs);
        }
    }

    private void send(Pending<?> call) {
        LinkedReplica leader = links.leader();
        if (leader != null) {
            call.unanswered++;
            leader.link.send(call.envelope, call.frame);
        }
    }

    private void remove(Pending<?> call) {
        pending.remove(call.envelope.id());
        submits -= call.isSubmit() ? 1 : 0;
        cancels -= call.isCancel() ? 1 : 0;
    }

    private void abandon(Pending<?> call) {
        if (call.envelope.call().droppable()) {
            giveUp(call, new Refusal(Kind.UNAVAILABLE, "the caller has gone"));
        }
    }

    private void giveUp(Pending<?> call, Refusal refusal) {
        if (pending.containsKey(call.envelope.id())) {
            remove(call);
            LinkedReplica leader = links.leader();
            if (leader != null && call.envelope.call().droppable()) {
                leader.abandon(call.envelope.id());
                noteDelay(call, false);
            }
            fail(call, refusal);
        }
    }

    /** Safety rule 8: once any attempt may have been appended, the only refusals are those that speak for all attempts. */
    private void fail(Pending<?> call, Refusal refusal) {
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
        List<Pending<?>> late = pending.values().stream()
                .takeWhile(call -> givenUp() || loop.nowNs() - call.sinceNs > PATIENCE_NS)
                .filter(call -> givenUp() || loop.nowNs() - call.sinceNs > call.patienceNs())
                .toList();
        late.forEach(call -> giveUp(
                call,
                links.leader() == null
                        ? noLeader()
                        : new Refusal(
                                RefusalCode.NO_LEADER, "the leader of shard " + shard + " did not answer in time")));
        checkSoon();
    }

    private boolean givenUp() {
        return links.leader() == null && loop.nowNs() - leaderlessSinceNs > LEADERLESS_NS;
    }

    private Refusal noLeader() {
        return new Refusal(RefusalCode.NO_LEADER, "shard " + shard + " has no leader in reach of this router");
    }
}
