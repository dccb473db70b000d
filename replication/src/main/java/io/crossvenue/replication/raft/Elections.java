package io.crossvenue.replication.raft;

import io.crossvenue.platform.LastHeard;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.log.HardState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to give up on a leader, and when to stand. Replicas stand in the order that their leader gave, and give way to a better
 * claim, so that votes are rarely split. Timing here affects only how soon a leader is found.
 */
final class Elections {
    private static final Logger LOG = LoggerFactory.getLogger(Elections.class);
    private static final int TURNS_IN_TIMEOUT = 10;
    private static final int LOOKS_IN_TURN = 20;
    private static final int DOUBLINGS_MAX = 5;

    private final ReplicaGroup group;
    private final MicroRaftNode node;
    private final ReplicaLinks links;
    private final DurableLog log;
    private final Runnable advance;
    private final Runnable getReady;
    private final RandomGenerator random;
    private final ElectionTimeouts timeouts;
    private final LogRelay relay;
    private final LastHeard lastAppend;
    private final Stalls stalls = new Stalls();

    /** Pre-votes that were refused only because this replica still trusted its leader, with their times. */
    private final Map<Integer, Early> early = new TreeMap<>();

    /** Each gets one chance in a term, since a replica that reaches this one need not reach a majority. */
    private final Set<Integer> gaveWayTo = new HashSet<>();

    /** Once a beat for each. Replicas that were told different orders each think themselves first, and would never stop. */
    private final Set<Integer> askedAgainFor = new HashSet<>();

    private Loop.Timer turn = () -> {};
    private int knownLeader = -1;
    private int knownTerm;
    private int failedTerms;
    private int silentBeats;
    private long heardLeaderAtNs;
    private List<Integer> turns;
    private boolean awaitsTurn;
    private int canvasses;

    private record Early(ReplicaMessage.RequestVote request, long atNs) {}

    /**
     * @param advance to be run after a timer has moved the node
     * @param getReady runs when this replica has lost its leader and is first in line, while the votes are on their way
     */
    Elections(
            ReplicaGroup group,
            MicroRaftNode node,
            ReplicaLinks links,
            DurableLog log,
            LogRelay relay,
            Runnable advance,
            Runnable getReady) {
        this.getReady = getReady;
        this.relay = relay;
        this.lastAppend = new LastHeard(group.loop());
        this.group = group;
        this.node = node;
        this.links = links;
        this.log = log;
        this.advance = advance;
        this.random = group.host().newRandom();
        this.knownTerm = node.term();
        this.turns = group.routers();
        this.timeouts = new ElectionTimeouts(group);
    }

    /** Replicas that start together leave the first choice time to win, which spreads the shards' leaders. */
    void start() {
        awaitsTurn = true;
        standIn(group.rank() * group.timeoutNs());
    }

    void stop() {
        turn.cancel();
    }

    /** Silence is counted in beats of this loop, so that its own pauses are not held against another router. */
    int silentBeatsMax() {
        return timeouts.silentBeatsMax();
    }

    boolean hearsLeader() {
        return lastAppend.isWithin(group.inTouchNs());
    }

    void heardLeader() {
        lastAppend.heard();
        silentBeats = 0;
        heardLeaderAtNs = group.loop().nowNs();
    }

    void heardSuccessors(int from, List<Integer> routers) {
        if (from == knownLeader) {
            turns = routers;
        }
    }

    /** Whether it has asked for pre-votes for a whole timeout, in vain. */
    boolean isStalled() {
        return canvasses > ReplicaGroup.BEATS_IN_TIMEOUT;
    }

    /** The router's whole process has gone silent. That is ignored if this loop has heard from it more lately. */
    void processSilent(int router, long forNs) {
        if (router == knownLeader && group.loop().nowNs() - heardLeaderAtNs >= forNs && !timeouts.isUnrest()) {
            loseLeader(ReplicationEvent.LEADER_PROCESS_SILENT, "has sent no heartbeat");
        }
    }

    void beat() {
        lastAppend.tick();
        if (knownLeader < 0 || node.leads()) {
            return;
        }
        long strainedBeats = links.strainedBeats(knownLeader);
        int stalledBeats = stalls.add(++silentBeats, ReplicaGroup.BEATS_IN_TIMEOUT + strainedBeats);
        if (silentBeats > silentBeatsMax() + strainedBeats) {
            loseLeader(ReplicationEvent.LEADER_SILENT, "has gone silent");
        } else if (timeouts.isUnrest() && stalledBeats > silentBeatsMax() + strainedBeats) {
            loseLeader(ReplicationEvent.LEADER_SILENT, "keeps stalling");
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
        if (node.term() != knownTerm || turns.contains(knownLeader)) {
            turns = group.routers().stream()
                    .filter(router -> router != knownLeader)
                    .toList();
        }
        knownTerm = node.term();
        awaitsTurn = false;
        canvasses = 0;
        gaveWayTo.clear();
        if (knownLeader >= 0) {
            LOG.info("Shard {}: router {} leads in term {}", group.shard(), knownLeader, knownTerm);
            turn.cancel();
            failedTerms = 0;
            silentBeats = 0;
            stalls.forget();
            timeouts.leaderFound(knownTerm);
        } else {
            node.distrustLeader();
            // A candidate whose log is too old for this replica's vote must not put it off for longer and longer.
            boolean voted = log.hardState().vote() != HardState.NO_VOTE;
            standIn(patienceNs(voted ? failedTerms++ : 0));
        }
    }

    /** Has the node answer a request for a pre-vote, unless this replica has the better claim. */
    void asked(int from, ReplicaMessage.RequestVote request) {
        if (knownLeader >= 0) {
            early.put(from, new Early(request, group.loop().nowNs()));
        } else if (request.term() > node.term() && !weigh(from, request)) {
            return;
        }
        node.handle(from, request);
    }

    /** Returns false if the request gets no answer. */
    private boolean weigh(int from, ReplicaMessage.RequestVote request) {
        if (node.last().isAfter(request.last())) {
            if (awaitsTurn && gaveWayTo.isEmpty()) {
                // The asker cannot win, so its turn need not be waited out.
                standIn(Math.max(0, turnOf(group.self()) - turnOf(from) - 1) * turnNs());
                awaitsTurn = false;
            }
            return true;
        }
        boolean tied = request.last().equals(node.last()) && request.term() == node.term() + 1;
        if (tied && node.isCanvassing() && !isStalled() && turnOf(group.self()) < turnOf(from)) {
            if (askedAgainFor.add(from)) {
                node.canvass(); // Asks again, now that the other is ready to listen.
            }
            return false;
        }
        if (tied && awaitsTurn && turnOf(group.self()) == 0 && askedAgainFor.add(from)) {
            // This replica noticed after the asker, and is about to stand. If it cannot, it answers the next request.
            return false;
        }
        if (gaveWayTo.add(from)) {
            if (node.isCanvassing()) {
                node.standDown(node.term());
            }
            standIn(patienceNs(failedTerms));
        }
        return true;
    }

    /** Hears a refused pre-vote. MicroRaft ignores its term: if only the stale replica can win, no one ever would. */
    void refused(int from, ReplicaMessage.Vote vote) {
        if (knownLeader < 0 && vote.term() > node.term() + 1) {
            node.standDown(vote.term());
        } else if (knownLeader < 0 && isStalled()) {
            relay.ask(from);
        }
    }

    private void loseLeader(ReplicationEvent event, String how) {
        int lostLeader = knownLeader;
        awaitsTurn = true;
        askedAgainFor.clear();
        knownLeader = -1;
        node.standDown(node.term());
        standIn(turnOf(group.self()) * turnNs());
        if (turnOf(group.self()) == 0) {
            group.loop().schedule(0, getReady);
        }
        LOG.warn("Shard {}: its leader, router {}, {}", group.shard(), lostLeader, how);
        group.count(event);
        // Followers notice a few milliseconds apart. The first need not wait a beat to ask again.
        for (Map.Entry<Integer, Early> each : early.entrySet()) {
            if (group.loop().nowNs() - each.getValue().atNs <= group.beatNs()) {
                asked(each.getKey(), each.getValue().request);
            }
        }
        early.clear();
    }

    private int turnOf(int router) {
        return turns.contains(router) ? turns.indexOf(router) : turns.size();
    }

    private long turnNs() {
        return group.timeoutNs() / TURNS_IN_TIMEOUT;
    }

    private void standIn(long delayNs) {
        turn.cancel();
        turn = group.loop().schedule(delayNs, this::stand);
    }

    /** A preVote costs nothing, so it is repeated every beat. */
    private void stand() {
        if (awaitsTurn && !log.isDurable()) {
            // The old leader's last entries are being synced. A whole beat's wait would give the turn away.
            standIn(turnNs() / LOOKS_IN_TURN);
            return;
        }
        awaitsTurn = false;
        askedAgainFor.clear();
        standIn(group.beatNs());
        if (!links.reachesMajority() && node.isCanvassing()) {
            canvasses = 0;
            node.standDown(node.term());
        } else if (links.reachesMajority() && log.isDurable()) {
            canvasses++;
            if (node.isCandidate()) {
                node.standDown(node.term());
            }
            node.canvass();
            advance.run();
        }
    }

    /** How long to let an election run. It doubles while they fail, since slow disks make slow votes. */
    private long patienceNs(int failures) {
        long leastNs = group.timeoutNs() << Math.min(failures, DOUBLINGS_MAX);
        return leastNs + random.nextLong(leastNs / 2);
    }
}
