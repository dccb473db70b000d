package io.crossvenue.replication.raft;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.log.DurableLog;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to give up on a leader, and when to stand. Replicas stand in turn, by rank, and give way to a better
 * claim, so that votes are rarely split. Timing here affects only how soon a leader is found.
 */
final class Elections {
    private static final Logger LOG = LoggerFactory.getLogger(Elections.class);
    private static final int TURNS_IN_TIMEOUT = 10;
    private static final int DOUBLINGS_MAX = 5;

    private final ReplicaGroup group;
    private final MicroRaftNode node;
    private final ReplicaLinks links;
    private final DurableLog log;
    private final Runnable settle;
    private final RandomGenerator random;
    private final ElectionTimeouts timeouts;
    private Loop.Timer turn = () -> {};
    private int knownLeader = -1;
    private int knownTerm;
    private int failedTerms;
    private int silentBeats;

    /** @param settle to be run after a timer has moved the node */
    Elections(ReplicaGroup group, MicroRaftNode node, ReplicaLinks links, DurableLog log, Runnable settle) {
        this.group = group;
        this.node = node;
        this.links = links;
        this.log = log;
        this.settle = settle;
        this.random = group.host().newRandom();
        this.knownTerm = node.term();
        this.timeouts = new ElectionTimeouts(group);
    }

    /** Replicas that start together leave the first choice time to win, which spreads the shards' leaders. */
    void start() {
        standIn(group.rank() * group.timeoutNs());
    }

    void stop() {
        turn.cancel();
    }

    /** Silence is counted in beats of this loop, so that its own pauses are not held against another router. */
    int silentBeatsMax() {
        return timeouts.silentBeatsMax();
    }

    void heardLeader() {
        silentBeats = 0;
    }

    void beat() {
        if (knownLeader >= 0 && !node.leads() && ++silentBeats > silentBeatsMax()) {
            loseLeader(ReplicationEvent.LEADER_SILENT, "has gone silent");
        }
    }

    void unlinked(int router) {
        if (router == knownLeader) {
            loseLeader(ReplicationEvent.LEADER_LINK_CLOSED, "has lost its link");
        }
    }

    /** Follows what the node has just done. */
    void observe() {
        if (node.leader() == knownLeader && node.term() == knownTerm) {
            return;
        }
        knownLeader = node.leader();
        knownTerm = node.term();
        if (knownLeader >= 0) {
            LOG.info("Shard {}: router {} leads in term {}", group.shard(), knownLeader, knownTerm);
            turn.cancel();
            failedTerms = 0;
            silentBeats = 0;
            timeouts.leaderFound(knownTerm);
        } else {
            node.distrustLeader();
            standIn(patienceNs());
            failedTerms++;
        }
    }

    /** Sees a preVote request before the node does. Returns false if the node must not answer it. */
    boolean admits(int from, ReplicaMessage.RequestVote request) {
        if (knownLeader >= 0 || request.term() <= node.term() || node.last().isAfter(request.last())) {
            return true;
        }
        boolean tied = request.last().equals(node.last()) && request.term() == node.term() + 1;
        if (tied && node.isCanvassing() && group.rank() < group.rankOf(from)) {
            node.canvass(); // Asks again, now that the other is ready to listen.
            return false;
        }
        if (node.isCanvassing()) {
            node.standDown(node.term());
        }
        standIn(patienceNs());
        return true;
    }

    /** MicroRaft ignores the term of a refused preVote. If only the stale replica can win, no one ever would. */
    void refused(ReplicaMessage.Vote vote) {
        if (knownLeader < 0 && vote.term() > node.term() + 1) {
            node.standDown(vote.term());
        }
    }

    private void loseLeader(ReplicationEvent event, String how) {
        LOG.warn("Shard {}: its leader, router {}, {}", group.shard(), knownLeader, how);
        group.count(event);
        int turnsBefore = group.rank() - (group.rankOf(knownLeader) < group.rank() ? 1 : 0);
        knownLeader = -1;
        node.standDown(node.term());
        standIn(turnsBefore * group.timeoutNs() / TURNS_IN_TIMEOUT);
    }

    private void standIn(long delayNs) {
        turn.cancel();
        turn = group.loop().schedule(delayNs, this::stand);
    }

    /** A preVote costs nothing, so it is repeated every beat. */
    private void stand() {
        standIn(group.beatNs());
        if (links.reachesMajority() && log.isDurable()) {
            if (node.isCandidate()) {
                node.standDown(node.term());
            }
            node.canvass();
            settle.run();
        }
    }

    /** How long to let an election run. It doubles while they fail, since slow disks make slow votes. */
    private long patienceNs() {
        long leastNs = group.timeoutNs() << Math.min(failedTerms, DOUBLINGS_MAX);
        return leastNs + random.nextLong(leastNs / 2);
    }
}
