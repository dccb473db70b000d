package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LogBatch;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft, as a state machine with no thread, timer or I/O. It decides votes, log matching, commits and confirmed
 * reads. Only this class and {@link InlineExecutor} reach past its public interface, so they are what to check on an upgrade.
 */
final class MicroRaftNode {
    /** Entries that a leader may have proposed and not yet committed. */
    static final int PENDING_ENTRIES_MAX = 20_000;

    private final ReplicaGroup group;
    private final RaftNodeImpl raft;
    private final RaftState state;

    private final LeaderClock clock = new LeaderClock();
    private final DurableLog log;
    private final EntrySlabs slabs = new EntrySlabs();
    /** When two snapshots come close together, MicroRaft moves the start of its log back over entries that it has dropped. */
    private long compactedIndex;

    private RaftGroupMembersView members;

    /** @param raftSender told of messages in the middle of MicroRaft's work, so it must only queue them */
    MicroRaftNode(
            ReplicaGroup group,
            LogBatch restored,
            DurableLog log,
            Applier applier,
            BiConsumer<Integer, ReplicaMessage> raftSender) {

        this.group = group;
        this.log = log;
        compactedIndex = restored.base().index();
        members = viewOf(group.routers());
        raft = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId("shard " + group.shard())
                .setRestoredState(restoredState(group, restored))
                .setConfig(config(group, restored))
                .setExecutor(new InlineExecutor(this::halt))
                .setClock(clock)
                .setRandom(new Random(0)) // Feeds only timers that never run.
                .setStore(new StoreAdapter(log, this::last, index -> compactedIndex = Math.max(compactedIndex, index)))
                .setStateMachine(applier)
                .setTransport(transport(raftSender))
                .build();
        state = raft.state();
    }

    /** Starts, and applies what was known to be committed. */
    void start(long commitIndex) {
        raft.start().join();
        commitUpTo(commitIndex);
    }

    /** Counts these routers from now on. Votes that it has gathered so far are given up. */
    void regroup(List<Integer> routers) {
        List<RaftEndpoint> before = List.copyOf(state.remoteMembers());
        members = viewOf(routers);
        state.installGroupMembers(members);
        LeaderState leader = state.leaderState();
        if (leader != null) {
            before.stream().filter(member -> !state.isKnownMember(member)).forEach(leader::remove);
            state.remoteMembers().stream()
                    .filter(member -> !before.contains(member))
                    .forEach(member -> leader.add(member, last().index(), clock.millis()));
        } else if (isCandidate() || isCanvassing()) {
            standDown(term());
        }
    }

    void handle(int from, ReplicaMessage message) {
        raft.handle(MicroRaftTranslator.toMicroRaft(new RaftMember(from), message, slabs));
    }

    int term() {
        return state.term();
    }

    /** The router that this one takes to lead, or -1. */
    int leader() {
        return RaftMember.routerOf(state.leader());
    }

    boolean leads() {
        return state.role() == RaftRole.LEADER;
    }

    boolean isCandidate() {
        return state.role() == RaftRole.CANDIDATE;
    }

    /** Whether it follows no one and is no candidate. */
    boolean isAdrift() {
        return leader() < 0 && !isCandidate();
    }

    boolean isCanvassing() {
        return state.preCandidateState() != null;
    }

    long commitIndex() {
        return state.commitIndex();
    }

    Position last() {
        return positionOf(state.log().lastLogOrSnapshotEntry());
    }

    Position snapshot() {
        return positionOf(state.log().snapshotEntry());
    }

    /** Null if a snapshot has replaced that part of the log. */
    @Nullable
    Position positionAt(long index) {
        if (index > compactedIndex && state.log().containsLogEntry(index)) {
            return positionOf(state.log().getLogEntry(index));
        }
        return index == state.log().snapshotIndex() ? snapshot() : null;
    }

    boolean holds(Position position) {
        return position.equals(positionAt(position.index()));
    }

    /** The entries after the index, up to the one that reaches this many bytes. */
    List<RaftEntry> entriesAfter(long index, int bytesMax) {
        List<RaftEntry> entries = new ArrayList<>();
        long lastIndex = state.log().lastLogOrSnapshotIndex();
        for (long next = index + 1, bytes = 0; next <= lastIndex && bytes < bytesMax; next++) {
            RaftEntry entry = (RaftEntry) state.log().getLogEntry(next).getOperation();
            entries.add(entry);
            bytes += entry.encodedBytes();
        }
        return entries;
    }

    /**
     * Takes part of another replica's log in place of whatever differs from it. Returns false if nothing was taken.
     *
     * @param entries must end after this log does
     */
    boolean adopt(Position base, List<RaftEntry> entries, long commitIndex) {
        if (!holds(base)) {
            return false;
        }
        List<LogEntry> numbered = MicroRaftTranslator.logEntries(base, entries);
        int shared = 0;
        while (holds(positionOf(numbered.get(shared)))) {
            shared++;
        }
        long firstIndex = numbered.get(shared).getIndex();
        // Half of the room is taken at most, so that it can still open a term of its own.
        int end = Math.min(numbered.size(), shared + state.log().availableCapacity() / 2);
        if (firstIndex <= commitIndex()
                || end == shared
                || !positionOf(numbered.get(end - 1)).isAfter(last())) {
            return false;
        }
        standDown(numbered.get(end - 1).getTerm());
        if (firstIndex <= last().index()) {
            state.log().truncateEntriesFrom(firstIndex);
        }
        state.log().appendEntries(numbered.subList(shared, end));
        commitUpTo(Math.min(commitIndex, last().index()));
        return true;
    }

    /** Returns false if the log has no room. */
    boolean append(byte[] entry) {
        return state.log().checkAvailableCapacity(1)
                && isTaken(raft.replicate(slabs.keep(new RaftEntry(term(), entry))));
    }

    /** Has the {@link Applier} run the task once a majority confirms the leader. False if too many such tasks wait. */
    boolean confirm(Runnable task) {
        return isTaken(raft.query(task, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
    }

    long queryRound() {
        return state.leaderState().querySequenceNumber(true);
    }

    /** How far the leader's own disk has synced this term's entries. */
    long syncedIndex() {
        return state.leaderState().flushedLogIndex();
    }

    long matchIndex(int follower) {
        return state.leaderState().getFollowerState(new RaftMember(follower)).matchIndex();
    }

    /** Stops counting what a follower has acknowledged. MicroRaft would hold it to that for the rest of the term. */
    void forget(int follower) {
        state.leaderState().getFollowerState(new RaftMember(follower)).matchIndex(0);
    }

    /** Lets the leader count its own disk towards a majority, up to here. */
    void synced(Position position) {
        LeaderState leader = state.leaderState();
        if (leader != null && position.term() == term() && position.index() > leader.flushedLogIndex()) {
            leader.flushedLogIndex(position.index());
            raft.tryAdvanceCommitIndex();
        }
    }

    /** Becomes a follower of no one, in this term or a later one, and is open to ballots. */
    void standDown(int inTerm) {
        raft.toFollower(Math.max(inTerm, term()));
        distrustLeader();
    }

    void distrustLeader() {
        clock.expire();
    }

    /** Asks for trial votes, and stands if a majority gives them. */
    void canvass() {
        if (state.remoteMembers().isEmpty()) {
            raft.toSingletonLeader();
        } else {
            raft.preCandidate();
        }
    }

    /** Commits up to a position that is known to be committed elsewhere. Returns false if the log does not hold it. */
    boolean commitIfHeld(Position committed) {
        if (committed.index() > commitIndex() && !raft.isSnapshotMatchingLog(committed.index(), committed.term())) {
            return false;
        }
        commitUpTo(committed.index());
        return true;
    }

    /** Replaces the whole log by a snapshot that has been synced. */
    void skipTo(Position snapshot) {
        raft.installSnapshot(marker(snapshot));
        log.append(snapshot, List.of());
    }

    void takeSnapshot() {
        isTaken(raft.takeSnapshot());
    }

    /** These two refusals come before any change. Any other failure may have come in the middle of one. */
    private boolean isTaken(CompletableFuture<?> request) {
        if (!request.isCompletedExceptionally()) {
            return true;
        }
        Throwable failure = request.handle((none, thrown) -> thrown).join();
        if (!(failure instanceof NotLeaderException || failure instanceof CannotReplicateException)) {
            halt(failure);
        }
        return false;
    }

    /** What is in memory may be half changed. The disk has every promise that has left, so a new process is safe. */
    private void halt(Throwable failure) {
        group.host().halt("Raft failed on shard " + group.shard() + ". Next: start this router again", failure);
    }

    private void commitUpTo(long index) {
        if (index > commitIndex()) {
            state.commitIndex(index);
            raft.applyLogEntries();
        }
    }

    private RestoredRaftState restoredState(ReplicaGroup group, LogBatch restored) {
        HardState hardState = restored.hardState();
        return new RestoredRaftState(
                MicroRaftTranslator.MODELS
                        .createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new RaftMember(group.self()))
                        .setVoting(true)
                        .build(),
                members,
                MicroRaftTranslator.MODELS
                        .createRaftTermPersistentStateBuilder()
                        .setTerm(hardState.term())
                        .setVotedFor(hardState.vote() == HardState.NO_VOTE ? null : new RaftMember(hardState.vote()))
                        .build(),
                marker(restored.base()),
                MicroRaftTranslator.logEntries(restored.base(), restored.entries()));
    }

    private static RaftGroupMembersView viewOf(List<Integer> routers) {
        List<RaftEndpoint> endpoints =
                routers.stream().<RaftEndpoint>map(RaftMember::new).toList();
        return MicroRaftTranslator.MODELS
                .createRaftGroupMembersViewBuilder()
                .setMembers(endpoints)
                .setVotingMembers(endpoints)
                .build();
    }

    private SnapshotEntry marker(Position snapshot) {
        return MicroRaftTranslator.MODELS
                .createSnapshotEntryBuilder()
                .setTerm(snapshot.term())
                .setIndex(snapshot.index())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(members)
                .build();
    }

    private static RaftConfig config(ReplicaGroup group, LogBatch restored) {
        int entries = group.options().snapshotEntries();
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(LeaderClock.TIMEOUT_S)
                .setLeaderHeartbeatTimeoutSecs(LeaderClock.TIMEOUT_S)
                // A little different on each replica, so that their disks are not all busy at the same moment.
                .setCommitCountToTakeSnapshot(entries + entries / 16 * group.rank())
                // This sizes its ring of entries, which must never be full: it throws if it is elected then.
                .setMaxPendingLogEntryCount(restored.entries().size() + 2 * PENDING_ENTRIES_MAX)
                .build();
    }

    private static Transport transport(BiConsumer<Integer, ReplicaMessage> raftSender) {
        return new Transport() {
            @Override
            public void send(RaftEndpoint target, RaftMessage message) {
                ReplicaMessage own = MicroRaftTranslator.fromMicroRaft(message);
                if (own != null) {
                    raftSender.accept(RaftMember.routerOf(target), own);
                }
            }

            @Override
            public boolean isReachable(RaftEndpoint endpoint) {
                return true;
            }
        };
    }

    private static Position positionOf(BaseLogEntry entry) {
        return new Position(entry.getTerm(), entry.getIndex());
    }
}
