package io.crossvenue.replication.raft;

import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.raft.ReplicaMessage.Appended;
import io.crossvenue.replication.raft.ReplicaMessage.Mismatch;
import io.crossvenue.replication.raft.ReplicaMessage.RequestVote;
import io.crossvenue.replication.raft.ReplicaMessage.Vote;
import java.util.ArrayDeque;
import java.util.Deque;

/** Sends what MicroRaft has said. No vote, candidacy or acknowledgement leaves before all behind it is synced. */
final class RaftSender {
    /** Past this, messages that wait for the disk are dropped. A heartbeat or a new request asks for them again. */
    private static final int HELD_MAX = 10_000;

    private final DurableLog log;
    private final ReplicaLinks links;
    private final Deque<Addressed> queue = new ArrayDeque<>();

    private record Addressed(int router, ReplicaMessage message) {}

    RaftSender(DurableLog log, ReplicaLinks links) {
        this.log = log;
        this.links = links;
    }

    void add(int router, ReplicaMessage message) {
        queue.add(new Addressed(router, message));
    }

    /** @param heartbeat whether these answer an append with no entries */
    void release(MicroRaftNode node, boolean heartbeat) {
        for (Addressed next = queue.poll(); next != null; next = queue.poll()) {
            int router = next.router;
            ReplicaMessage message = next.message;
            if (message instanceof Mismatch mismatch) {
                links.send(router, withHint(mismatch, node));
            } else if (isPromise(message)) {
                if (heartbeat
                        && message instanceof Appended appended
                        && !log.isDurable()
                        && log.trouble().isEmpty()) {
                    // A slow disk delays commits. It need not delay reads, or make the leader think that it is alone.
                    links.send(router, new Appended(appended.term(), 0, appended.query(), 0));
                }
                if (log.waiterCount() < HELD_MAX) {
                    sendWhenDurable(router, message);
                }
            } else {
                links.send(router, message);
            }
        }
    }

    /** An answer to one life of a router is not for the next. */
    private void sendWhenDurable(int router, ReplicaMessage message) {
        long generation = links.generationOf(router);
        log.whenDurable(() -> {
            if (links.generationOf(router) == generation) {
                links.send(router, message);
            }
        });
    }

    private static boolean isPromise(ReplicaMessage message) {
        boolean preVote = (message instanceof RequestVote request && request.kind() == ReplicaMessage.VoteKind.PRE_VOTE)
                || (message instanceof Vote vote && vote.preVote());
        return !preVote;
    }

    /** MicroRaft would have the leader step back one entry for each round trip. This takes it back in two at most. */
    private static Mismatch withHint(Mismatch mismatch, MicroRaftNode node) {
        long lastIndex = node.last().index();
        long base = mismatch.nextIndex() - 1 > lastIndex ? lastIndex : node.commitIndex();
        return new Mismatch(mismatch.term(), base + 1, mismatch.query(), mismatch.flow());
    }
}
