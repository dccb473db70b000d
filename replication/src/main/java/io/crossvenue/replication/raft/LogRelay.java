package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.log.LogBatch;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.crossvenue.replication.raft.ReplicaMessage.LogTail;
import io.crossvenue.replication.raft.ReplicaMessage.WantLog;
import java.util.List;

/**
 * Passes entries between replicas that have no leader. When links are cut, the only replica that reaches a majority may
 * have an older log than one of its voters, and can win only once it has that log.
 *
 * <p>A log is only ever replaced by a newer one, as an election compares them. That keeps every entry which was or may
 * yet be committed on this replica's word, for the reason that an election's winner has them. Nothing is acknowledged.
 */
final class LogRelay {
    private static final int TAIL_BYTES = 8 << 20;

    private final ReplicaGroup group;
    private final MicroRaftNode node;
    private final ReplicaLinks links;
    private final Snapshots snapshots;

    LogRelay(ReplicaGroup group, MicroRaftNode node, ReplicaLinks links, Snapshots snapshots) {
        this.group = group;
        this.node = node;
        this.links = links;
        this.snapshots = snapshots;
    }

    void ask(int router) {
        links.send(router, new WantLog(node.last(), node.commitIndex()));
    }

    void answer(int router, WantLog request) {
        if (!node.isAdrift() || !node.last().isAfter(request.last())) {
            return;
        }
        Position base = node.holds(request.last()) ? request.last() : node.positionAt(request.commitIndex());
        if (base == null) {
            links.send(router, new ReplicaMessage.Offer(snapshots.saved()));
        } else {
            links.send(router, new LogTail(base, node.commitIndex(), node.entriesAfter(base.index(), TAIL_BYTES)));
        }
    }

    void take(LogTail tail) {
        List<RaftEntry> entries = tail.entries();
        Position end = LogBatch.end(tail.base(), entries);
        if (node.isAdrift() && end.isAfter(node.last()) && node.adopt(tail.base(), entries, tail.commitIndex())) {
            group.count(ReplicationEvent.LOG_RELAYED);
        }
    }
}
