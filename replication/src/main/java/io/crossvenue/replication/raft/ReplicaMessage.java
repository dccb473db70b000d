package io.crossvenue.replication.raft;

import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import java.util.List;

/** What replicas say to each other. The sender is the other end of the link. */
sealed interface ReplicaMessage {
    /**
     * The first message each way: the sender's generation, the newest that it knows of the receiver, and how many
     * replicas it counts.
     */
    record Greeting(long mine, long yours, int replicas) implements ReplicaMessage {}

    /**
     * Entries, or a heartbeat.
     *
     * @param query the leader's latest round of confirming that it leads
     * @param flow changes whenever the leader goes back in its log, so that it can tell answers to older sends
     */
    record Append(int term, Position base, long commitIndex, long query, long flow, List<RaftEntry> entries)
            implements ReplicaMessage {}

    /** The follower has synced all up to the index. With index and flow 0, it says only that it still follows. */
    record Appended(int term, long index, long query, long flow) implements ReplicaMessage {}

    /** The follower lacks the base, and wants the entries from {@code nextIndex} on. */
    record Mismatch(int term, long nextIndex, long query, long flow) implements ReplicaMessage {}

    /** The leader has committed up to here, and has no entries to say so with. It is not answered. */
    record Committed(Position position) implements ReplicaMessage {}

    /** The order in which the leader's followers should stand if they lose it. */
    record Successors(List<Integer> routers) implements ReplicaMessage {}

    /** A replica that cannot get elected asks for a newer log than its own. */
    record WantLog(Position last, long commitIndex) implements ReplicaMessage {}

    /** Some or all of that log, from a replica that does not lead. */
    record LogTail(Position base, long commitIndex, List<RaftEntry> entries) implements ReplicaMessage {}

    /** Asks for a vote. */
    record RequestVote(VoteKind kind, int term, Position last) implements ReplicaMessage {}

    /** Answers a request. */
    record Vote(boolean preVote, int term, boolean granted) implements ReplicaMessage {}

    /** The leader will soon ask this follower to take over. */
    record GetReady() implements ReplicaMessage {}

    /** The leader asks a follower whose log ends here to stand at once. */
    record TakeOver(int term, Position last) implements ReplicaMessage {}

    /**
     * Asks the receiver to sync a write now. See {@link DiskChecks}.
     *
     * @param majority whether the receiver must also get enough others to do so for a majority without the sender
     * @param askedAtNs by the leader's clock, which is the only one to read it
     */
    record CheckDisk(boolean majority, long askedAtNs) implements ReplicaMessage {}

    /** Answers a {@link CheckDisk} with the same fields. */
    record DiskChecked(boolean majority, long askedAtNs) implements ReplicaMessage {}

    /** The sender no longer has the entries that the receiver needs, but has a snapshot to fetch. */
    record Offer(Position snapshot) implements ReplicaMessage {}

    /** The replica that should lead the shard is back, and asks to. */
    record Reclaim() implements ReplicaMessage {}

    /**
     * What the sender knows of every replica's generation, by rank, and of the log's history. It follows the greeting and
     * each change, so the link's order puts it before any vote or acknowledgement that was given with this knowledge.
     */
    record Known(List<Long> generations, LossWarnings lossWarnings) implements ReplicaMessage {}

    /** The kinds of request. */
    enum VoteKind {
        /** Would you vote for me? Changes no term. */
        PRE_VOTE,
        /** Refused by a replica that still hears a leader. */
        ELECTION,
        /** Called by the leader itself. */
        HANDOVER
    }
}
