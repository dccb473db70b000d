package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One front's reads and streams from one shard's replicas. A read of orders first gets a read index from the leader, and
 * the replica answers once it has applied that much, so no read goes back behind anything that was told before it.
 *
 * <p>Only a few reads of each kind are with a replica at a time. The rest wait here, where dropping one costs nothing.
 */
final class ShardReads implements OrderStream.Source {
    static final int WINDOW = 32;
    /** Thousands of streams move at once in an overload, just when round trips are long, and their traders hear nothing meanwhile. */
    static final int CATCH_UPS_MAX = 512;
    /** Fewer go at a time if their pages would have more orders than this in all, to judge by the last ones. */
    private static final int CATCH_UP_ORDERS = 16_000;
    /** The newest page's weight in that judgement. */
    private static final double WEIGHT = 0.1;

    /** For a read that must see all that was committed before it began. */
    static final long CONFIRMED = -1;

    private static final int STREAMS_FOR_A_QUIET_WORD = 50;
    private static final int QUIET_WORDS_SKIPPED_MAX = 9;

    private final Loop loop;
    private final int shard;
    private final ShardLinks links;
    private final LeaderCalls leader;
    private final Map<Class<?>, Window> windows = new LinkedHashMap<>();

    /** By the id of their newest attempt. A stream's stays here for as long as it follows. */
    private final Map<Long, Read> sent = new LinkedHashMap<>();

    /** All but streams, which wait for as long as it takes. Oldest first. */
    private final Set<Query<?>> timed = new LinkedHashSet<>();

    private Set<Read> unconfirmed = new LinkedHashSet<>();
    private int quietWords;
    private boolean confirming;
    private boolean checking;

    /** A stream's place on this shard. */
    interface Follower {
        /** It must follow again. */
        void lost();

        void changes(Notice.Changes changes);

        /** Nothing that it has not heard has changed through this version. */
        void quietThrough(long version);
    }

    private static final class Window {
        final Set<Read> waiting = new LinkedHashSet<>();
        final boolean ofCatchUps;
        int unanswered;
        double ordersInAPage;

        Window(Class<?> kind) {
            ofCatchUps = kind == Call.Follow.class;
        }

        boolean hasRoom() {
            return unanswered < WINDOW
                    || (ofCatchUps && unanswered < CATCH_UPS_MAX && unanswered * ordersInAPage < CATCH_UP_ORDERS);
        }
    }

    private abstract class Read {
        final String by;
        final DeskVersion checkedAt = links.desk().version();
        final List<Long> stopTokens = links.desk().stopTokens();
        final Window window;
        Call.Read call;

        @Nullable
        LinkedReplica sentTo;

        long id;
        boolean inWindow;
        boolean over;

        Read(String by, Call query, long version) {
            this.by = by;
            window = windows.computeIfAbsent(query.getClass(), Window::new);
            call = new Call.Read(version, checkedAt, query);
        }

        abstract void answered(Notice notice);

        abstract void refused(Refusal refusal);
    }

    private final class Query<T> extends Read {
        final long sinceNs = loop.nowNs();
        final Function<Notice, T> result;
        final CompletableFuture<T> answer =
                new PendingAnswer<>(() -> giveUp(this, new Refusal(Kind.UNAVAILABLE, "the caller has gone")));

        Query(String by, Call query, long version, Function<Notice, T> result) {
            super(by, query, version);
            this.result = result;
        }

        @Override
        void answered(Notice notice) {
            end(this);
            answer.complete(result.apply(notice));
        }

        @Override
        void refused(Refusal refusal) {
            answer.completeExceptionally(refusal);
        }
    }

    private final class Following extends Read {
        final Follower follower;

        Following(Call.Follow follow, long version, Follower follower) {
            super("", follow, version);
            this.follower = follower;
        }

        @Override
        void answered(Notice notice) {
            Notice.Changes changes = (Notice.Changes) notice;
            if (changes.more()) {
                end(this);
            }
            follower.changes(changes);
        }

        @Override
        void refused(Refusal refusal) {
            loop.schedule(LeaderCalls.CHECK_NS, follower::lost);
        }
    }

    ShardReads(Loop loop, int shard, ShardLinks links, LeaderCalls leader) {
        this.loop = loop;
        this.shard = shard;
        this.links = links;
        this.leader = leader;
    }

    /** @param version the replica must have applied this one, or it is {@link #CONFIRMED} */
    <T> CompletableFuture<T> read(String by, Call query, long version, Function<Notice, T> result) {
        try {
            CallEncoder.encode(new CallEnvelope(0, by, DeskVersion.NONE, query));
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        if (timed.size() >= LeaderCalls.PENDING_MAX) {
            return CompletableFuture.failedFuture(
                    new Refusal(RefusalCode.NO_CAPACITY, "this router has too many reads waiting for shard " + shard));
        }
        Query<T> read = new Query<>(by, query, version, result);
        timed.add(read);
        checkSoon();
        begin(read);
        return read.answer;
    }

    /** Returns what ends it. */
    @Override
    public Runnable follow(Call.Follow follow, long version, Follower follower) {
        Following read = new Following(follow, version, follower);
        begin(read);
        return () -> withdraw(read);
    }

    @Override
    public long seenVersion() {
        return links.seenVersion();
    }

    boolean keyWasChecked(long id) {
        Read read = sent.get(id);
        return read != null && !read.by.isEmpty();
    }

    /** Returns whether the notice was for a read. */
    boolean heard(Notice notice) {
        Read read = sent.get(notice.id());
        if (read == null) {
            return false;
        }
        if (read.inWindow && notice instanceof Notice.Changes page) {
            read.window.ordersInAPage += WEIGHT * (page.orders().size() - read.window.ordersInAPage);
        }
        leaveWindow(read);
        if (notice instanceof Notice.Refused refused) {
            end(read);
            read.refused(refused.refusal());
        } else {
            read.answered(notice);
        }
        pump(read.window);
        return true;
    }

    /** This only moves cursors on, and visits every stream. So the more streams there are, the more seldom they hear it. */
    void quietThrough(long version) {
        if (++quietWords <= Math.min(QUIET_WORDS_SKIPPED_MAX, sent.size() / STREAMS_FOR_A_QUIET_WORD)) {
            return;
        }
        quietWords = 0;
        for (Read read : sent.values()) {
            if (read instanceof Following following && !read.inWindow) {
                following.follower.quietThrough(version);
            }
        }
    }

    /** Moves whatever is with a replica that is no longer the one to ask. */
    void reroute() {
        for (Read read : List.copyOf(sent.values())) {
            if (read.over || Objects.equals(read.sentTo, target(read))) {
                continue;
            }
            boolean unanswered = read.inWindow;
            recall(read);
            if (unanswered) {
                read.window.waiting.add(read);
            } else {
                end(read);
                ((Following) read).follower.lost();
            }
        }
        List.copyOf(windows.values()).forEach(this::pump);
    }

    private void begin(Read read) {
        if (read.call.version() == CONFIRMED) {
            unconfirmed.add(read);
            confirmNext();
        } else {
            read.window.waiting.add(read);
            pump(read.window);
        }
    }

    /** Reads that begin while an index is on its way cannot rely on it, and share the next. */
    private void confirmNext() {
        if (confirming || unconfirmed.isEmpty()) {
            return;
        }
        Set<Read> batch = unconfirmed;
        unconfirmed = new LinkedHashSet<>();
        confirming = true;
        Futures.when(
                leader.call("", new Call.ReadIndex(), Notice.Confirmed.class::cast),
                index -> confirmed(batch, read -> {
                    read.call = new Call.Read(index.version(), index.desk(), read.call.query());
                    // A follower waits for the leader's revisions, but not for its stops, which the leader has just
                    // told.
                    if (links.desk().revokedUnseen(read.by, read.stopTokens)) {
                        giveUp(read, Caller.keysChanged());
                    } else {
                        begin(read);
                    }
                }),
                refusal -> confirmed(batch, read -> giveUp(read, refusal)));
    }

    private void confirmed(Set<Read> batch, Consumer<Read> then) {
        batch.stream().filter(read -> !read.over).forEach(then);
        confirming = false;
        confirmNext();
    }

    private void pump(Window window) {
        while (window.hasRoom() && !window.waiting.isEmpty()) {
            Read read = window.waiting.iterator().next();
            LinkedReplica target = target(read);
            if (target == null) {
                return;
            }
            window.waiting.remove(read);
            window.unanswered++;
            read.inWindow = true;
            read.sentTo = target;
            read.id = links.nextId();
            sent.put(read.id, read);
            target.link.send(
                    new CallEnvelope(read.id, read.by, read.checkedAt, read.call, Timing.NONE, read.stopTokens));
        }
    }

    private @Nullable LinkedReplica target(Read read) {
        return read.call.query() instanceof Call.ShowBook ? links.sourceOfBooks() : links.source();
    }

    private void giveUp(Read read, Refusal refusal) {
        if (!read.over) {
            withdraw(read);
            read.refused(refusal);
        }
    }

    private void withdraw(Read read) {
        recall(read);
        end(read);
        unconfirmed.remove(read);
        read.window.waiting.remove(read);
        pump(read.window);
    }

    private void recall(Read read) {
        if (sent.remove(read.id) != null) {
            Objects.requireNonNull(read.sentTo).abandon(read.id);
            leaveWindow(read);
        }
    }

    private static void leaveWindow(Read read) {
        read.window.unanswered -= read.inWindow ? 1 : 0;
        read.inWindow = false;
    }

    private void end(Read read) {
        read.over = true;
        sent.remove(read.id);
        timed.remove(read);
    }

    private void checkSoon() {
        if (!checking && !timed.isEmpty()) {
            checking = true;
            loop.schedule(LeaderCalls.CHECK_NS, this::check);
        }
    }

    private void check() {
        checking = false;
        List<Query<?>> late = timed.stream()
                .takeWhile(read -> loop.nowNs() - read.sinceNs > LeaderCalls.PATIENCE_NS)
                .toList();
        late.forEach(read -> read.window.waiting.remove(read)); // Or one would take the place of the next.
        late.forEach(read ->
                giveUp(read, new Refusal(RefusalCode.NO_LEADER, "no replica of shard " + shard + " answered in time")));
        checkSoon();
    }
}
