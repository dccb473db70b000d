package io.crossvenue.replication.raft;

import io.crossvenue.platform.LastHeard;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Streams the leader's log to one follower. New entries leave when {@link FollowerPace} says, whatever is still unanswered, up to a window. After
 * a mismatch it sends no entries until the follower has confirmed where its log stands.
 */
final class FollowerReplicator {
    static final long NOTHING_HELD = Long.MAX_VALUE;

    private static final int MESSAGE_BYTES = 256 << 10;
    private static final int WINDOW_BYTES = 4 << 20;
    private static final int WINDOW_MESSAGES = 2048;

    /** Bounds what a follower that is catching up takes of one turn of the leader. Each answer lets as many more go. */
    private static final int MESSAGES_AT_ONCE = 2;

    private final ReplicaGroup group;
    private final MicroRaftNode node;
    private final ReplicaLinks links;
    private final Snapshots snapshots;
    private final int follower;
    private final LastHeard lastAnswer;
    private final SendPace entryPace;
    private final SendPace commitPace;
    private final Deque<Sent> unanswered = new ArrayDeque<>();
    private long unansweredBytes;
    private long nextIndex;
    private boolean probing;
    private boolean catchingUp;
    private long flow = 1;
    private long queryRoundSent;
    private long commitIndexSent;

    private int silentBeats;

    private record Sent(long lastIndex, int bytes) {}

    /** A new leader assumes that the follower has all but the entry that opens the term. */
    FollowerReplicator(ReplicaGroup group, MicroRaftNode node, ReplicaLinks links, Snapshots snapshots, int follower) {
        this.group = group;
        this.node = node;
        this.links = links;
        this.snapshots = snapshots;
        this.follower = follower;
        this.lastAnswer = new LastHeard(group.loop());
        this.nextIndex = node.last().index();
        entryPace = new SendPace(group.options().gathering(), group.loop().nowNs());
        commitPace = new SendPace(group.options().gathering(), group.loop().nowNs());
    }

    int follower() {
        return follower;
    }

    int silentBeats() {
        return silentBeats;
    }

    boolean isInTouch() {
        return lastAnswer.isWithin(group.inTouchNs());
    }

    /** Whether the follower is answering, and has synced the log up to here. */
    boolean hasReached(long index) {
        return silentBeats < ReplicaGroup.BEATS_IN_TIMEOUT && node.matchIndex(follower) >= index;
    }

    /** Starts afresh when a link opens or closes. What comes back may have another disk, so nothing of it is kept. */
    void relink() {
        node.forget(follower);
        probeFrom(node.last().index() + 1);
        heartbeat();
    }

    void beat() {
        silentBeats++;
        lastAnswer.tick();
        heartbeat();
    }

    /** Whether it has been sent entries after this index that it has yet to confirm. */
    boolean owesAnswerAfter(long index) {
        return !unanswered.isEmpty() && unanswered.getLast().lastIndex > index;
    }

    long matchIndex() {
        return node.matchIndex(follower);
    }

    /**
     * Sends what is new. Returns how soon it must be called again for what it has held back, or {@link #NOTHING_HELD}.
     *
     * @param needed whether the next commit is expected to wait for this follower
     */
    long pump(boolean needed, long nowNs) {
        long heldNs = needed || !mayGather() ? 0 : entryPace.waitNs(nowNs);
        if (heldNs <= 0) {
            sendNew(nowNs);
            catchingUp = nextIndex <= node.last().index();
        }
        // Entries carry the question too. A majority can do without a follower whose entries are held.
        if (heldNs <= 0 && queryRoundSent < node.queryRound()) {
            heartbeat();
        }
        return heldNs > 0 ? heldNs : tellCommit(nowNs);
    }

    /** A snapshot keeps a tenth of its entries for followers. One that lacked more would have to fetch the snapshot. */
    private boolean mayGather() {
        long lastIndex = node.last().index();
        return !catchingUp
                && nextIndex <= lastIndex
                && lastIndex - matchIndex() < group.options().snapshotEntries() / 20;
    }

    private void sendNew(long nowNs) {
        for (int sent = 0;
                sent < MESSAGES_AT_ONCE
                        && !probing
                        && links.isLinked(follower)
                        && nextIndex <= node.last().index()
                        && unansweredBytes < WINDOW_BYTES
                        && unanswered.size() < WINDOW_MESSAGES;
                sent++) {
            Position base = base();
            if (probing) {
                heartbeat();
            } else {
                sendEntries(base);
                entryPace.sent(nowNs);
            }
        }
    }

    /** A follower shows traders what it has applied, so it is told of a commit even if no entry comes to carry the news. */
    private long tellCommit(long nowNs) {
        long index = Math.min(node.commitIndex(), nextIndex - 1);
        Position committed = probing || index <= commitIndexSent ? null : node.positionAt(index);
        if (committed == null) {
            return NOTHING_HELD;
        }
        long heldNs = commitPace.waitNs(nowNs);
        if (heldNs > 0) {
            return heldNs;
        }
        commitPace.sent(nowNs);
        commitIndexSent = index;
        links.send(follower, new ReplicaMessage.Committed(committed));
        return NOTHING_HELD;
    }

    void answered(ReplicaMessage.Appended answer) {
        heard();
        if (answer.flow() != flow) {
            return;
        }
        probing = false;
        nextIndex = Math.max(nextIndex, answer.index() + 1);
        while (!unanswered.isEmpty() && unanswered.element().lastIndex <= answer.index()) {
            unansweredBytes -= unanswered.remove().bytes;
        }
    }

    void answered(ReplicaMessage.Mismatch answer) {
        heard();
        if (answer.flow() != flow) {
            return;
        }
        long refusedIndex = nextIndex;
        probeFrom(Math.min(answer.nextIndex(), nextIndex));
        if (node.positionAt(nextIndex - 1) == null) {
            Position saved = snapshots.saved();
            if (node.positionAt(saved.index()) != null) {
                links.send(follower, new ReplicaMessage.Offer(saved));
                probeFrom(saved.index() + 1);
            }
        } else if (nextIndex < refusedIndex) {
            group.count(ReplicationEvent.FOLLOWER_REWOUND);
            heartbeat();
        }
    }

    private void heard() {
        silentBeats = 0;
        lastAnswer.heard();
    }

    void heartbeat() {
        send(base(), List.of());
    }

    private void sendEntries(Position base) {
        List<RaftEntry> entries = node.entriesAfter(base.index(), MESSAGE_BYTES);
        int bytes = RaftEntry.encodedBytes(entries);
        nextIndex += entries.size();
        unanswered.add(new Sent(nextIndex - 1, bytes));
        unansweredBytes += bytes;
        send(base, entries);
    }

    private void send(Position base, List<RaftEntry> entries) {
        queryRoundSent = node.queryRound();
        commitIndexSent = Math.min(node.commitIndex(), base.index() + entries.size());
        links.send(
                follower,
                new ReplicaMessage.Append(node.term(), base, node.commitIndex(), node.queryRound(), flow, entries));
    }

    /** The entry before the next to send. If a snapshot has replaced it, probing starts from the snapshot. */
    private Position base() {
        Position base = node.positionAt(nextIndex - 1);
        if (base == null) {
            base = node.snapshot();
            probeFrom(base.index() + 1);
        }
        return base;
    }

    private void probeFrom(long index) {
        nextIndex = index;
        probing = true;
        flow++;
        unanswered.clear();
        unansweredBytes = 0;
    }
}
