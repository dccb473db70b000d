package io.crossvenue.replication.raft;

import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Passes MicroRaft's writes to the log without waiting for the disk. MicroRaft takes them to be synced, so {@link
 * RaftSender} holds back every vote and acknowledgement until they are.
 */
record StoreAdapter(DurableLog log, Supplier<Position> lastInMemory, LongConsumer onCompacted) implements RaftStore {
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        log.promise(log.hardState().withVote(state.getTerm(), RaftMember.routerOf(state.getVotedFor())));
    }

    /** Called before the entries join the log in memory. */
    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        List<RaftEntry> own = new ArrayList<>(entries.size());
        entries.forEach(entry -> own.add((RaftEntry) entry.getOperation()));
        log.append(lastInMemory.get(), own);
    }

    /** The next append names its base, which cuts the log there. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    /** Segments go when a snapshot has been synced, which is later. */
    @Override
    public void truncateLogEntriesUntil(long index) {
        onCompacted.accept(index);
    }

    @Override
    public void flush() {}

    /** The members never change, and are in the router's configuration. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    /** MicroRaft's snapshots only mark a position. {@link Snapshots} keeps the state. */
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}
}
