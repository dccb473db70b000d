package io.crossvenue.replication.recovery;

import io.crossvenue.replication.Group;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.log.Batch;
import io.crossvenue.replication.log.Copy;
import io.crossvenue.replication.log.Doubts;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.Promises;
import io.crossvenue.replication.log.Snapshot;
import io.crossvenue.replication.log.Stored;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.peer.PeerPort;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a replica that may have forgotten to a state that keeps every promise it could have made.
 *
 * <ol>
 *   <li>It asks all the others, and claims a generation above any that they know of it.
 *   <li>It asks again, and each shuts out its earlier lives. No commit or election counts their word after that.
 *   <li>It asks the same processes once more. Whatever was decided with that word is in one of these answers.
 *   <li>It takes the newest log, the highest term and a spent vote, and syncs them.
 * </ol>
 */
public final class Recovery implements Informant.Source {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    /** A generation is a counter above this many random bits, so that two claimants never choose the same. */
    private static final int RANDOM_BITS = 18;

    private final Group group;
    private final PeerPort port;
    private final CopyClient copies;
    private final Consumer<Copy> onChosen;
    private final RandomGenerator random;
    private final Set<Integer> vouched = new TreeSet<>();
    private final Inquiry inquiry;
    private final Stored own;
    private final Witness witness;
    private final Position witnessed;
    private final Standing.Phase phase;
    private Promises promises;
    private long claim;
    /** The count of broken links at the end of the last round in which all had shut out this replica's earlier lives. */
    private long breaksWhenFenced = -1;

    private String waitingFor = "";

    /** @param onChosen told once what to install. Until it is installed, this goes on answering peers. */
    public Recovery(
            Group group, PeerPort port, CopyClient copies, Stored own, Witness witness, Consumer<Copy> onChosen) {
        this.group = group;
        this.port = port;
        this.copies = copies;
        this.own = own;
        this.witness = witness;
        Witness.Testimony testimony = witness.read();
        this.onChosen = onChosen;
        this.random = group.host().newRandom();
        this.inquiry = new Inquiry(group, vouched, this::consider);
        this.promises = own.copy().log().promises();
        this.witnessed = testimony == null ? Position.START : testimony.last();
        this.phase = testimony == null ? Standing.Phase.UNWITNESSED : Standing.Phase.WITNESSED;
        if (testimony != null) {
            raiseTerm(testimony.term());
            promises = promises.withGeneration(group.rank(), testimony.generation());
        }
    }

    public void start() {
        inquiry.open(port);
        inquiry.ask(claim, promises);
    }

    public void vouchWithout(int router) {
        LOG.warn("Shard {}: an operator has vouched for a recovery without router {}", group.shard(), router);
        vouched.add(router);
        inquiry.check();
    }

    /** All that has been heard, with peers' claims made since the log was chosen. */
    public Promises promises() {
        return promises;
    }

    public String waitingFor() {
        List<Integer> awaited = inquiry.awaited();
        return awaited.stream().allMatch(inquiry::isLinked) && !waitingFor.isEmpty()
                ? waitingFor
                : "an answer from " + port.describe(awaited)
                        + ". If a router is gone for good, replace it or vouch without it";
    }

    /** A claim is kept only in memory: if this process dies, the next one recovers too, and hears it from the others. */
    @Override
    public void answer(int router, Question question, Consumer<Standing> reply) {
        promises = promises.withGeneration(group.rankOf(router), question.claim());
        reply.accept(standing());
    }

    private Standing standing() {
        Batch log = own.copy().log();
        long generation = claim > 0 ? claim : log.promises().generation(group.rank());
        return new Standing(generation, promises, log.last(), own.condition(), witnessed, phase);
    }

    private void consider(NavigableMap<Integer, Standing> answers) {
        answers.values().forEach(this::hear);
        long newestOwn = promises.generation(group.rank());
        List<Integer> outdated = answers.entrySet().stream()
                .filter(answer -> answer.getValue().generation() < promises.generation(group.rankOf(answer.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        if (claim == 0 || newestOwn > claim) {
            witness.retire(); // Its generation is about to be shut out, even if the right disk is then put back.
            claim = generationAbove(newestOwn);
            promises = promises.withGeneration(group.rank(), claim);
            breaksWhenFenced = -1;
            inquiry.ask(claim, promises);
        } else if (!outdated.isEmpty()) {
            breaksWhenFenced = -1;
            // Usually they have, a moment after they answered.
            waitingFor = "routers " + outdated + " to begin their own recovery, or to be replaced";
            group.loop().schedule(group.beatNs(), () -> inquiry.ask(claim, promises));
        } else if (breaksWhenFenced != inquiry.breaks()) {
            breaksWhenFenced = inquiry.breaks();
            inquiry.ask(claim, promises);
        } else {
            answers.put(group.self(), standing());
            Verdict verdict = Verdict.of(group.self(), group.majority(), answers, vouched);
            if (verdict.objection().isEmpty()) {
                doubt(answers, verdict.newest());
            }
            act(verdict);
        }
    }

    /**
     * The clock puts it above the claim of a process that died before most peers heard of it. If the clock is wrong, such
     * a claim may surface later, and cost another recovery.
     */
    private long generationAbove(long known) {
        long counter = Math.max((known >> RANDOM_BITS) + 1, group.loop().wallMicros() / 1000);
        return (counter << RANDOM_BITS) | random.nextLong(1L << RANDOM_BITS);
    }

    private void doubt(NavigableMap<Integer, Standing> standings, Position newest) {
        Suspicion suspicion = new Suspicion(group, standings, newest);
        long serial = Math.max(promises.doubts().highestSerial() + 1, claim);
        suspicion.ofUnwitnessedStart(serial).ifPresent(doubt -> promises = promises.withDoubts(Doubts.of(doubt)));
        if (standings.size() < group.routers().size()
                || Verdict.of(group.self(), group.majority(), standings, Set.of())
                        .objection()
                        .isPresent()) {
            promises = promises.withDoubts(Doubts.of(suspicion.ofLoss(serial, List.copyOf(vouched))));
        }
    }

    private void hear(Standing standing) {
        promises = promises.withDoubts(standing.promises().doubts());
        raiseTerm(Math.max(standing.promises().term(), standing.last().term()));
        for (int rank = 0; rank < group.routers().size(); rank++) {
            promises = promises.withGeneration(rank, standing.promises().generation(rank));
        }
    }

    /** It may have voted in any term up to the highest that anyone knows, so its vote there counts as spent. */
    private void raiseTerm(int term) {
        promises = promises.withVote(Math.max(term, promises.term()), group.self());
    }

    private void act(Verdict verdict) {
        if (verdict.objection().isPresent()) {
            group.count(verdict.objection().get().event());
            askLater(verdict.objection().get().waitingFor());
        } else if (verdict.sources().contains(group.self())) {
            choose(own.copy(), ReplicationEvent.RECOVERED_OWN_LOG);
        } else {
            int source = verdict.sources().get(random.nextInt(verdict.sources().size()));
            waitingFor = "a copy of the log of router " + source;
            copies.fetch(source, true, copy -> {
                if (copy.isPresent()
                        && !verdict.newest().isAfter(copy.get().log().last())) {
                    choose(newerSnapshotWith(copy.get()), ReplicationEvent.RECOVERED_PEER_LOG);
                } else {
                    askLater(waitingFor);
                }
            });
        }
    }

    private Copy newerSnapshotWith(Copy copy) {
        Snapshot mine = own.copy().snapshot();
        return mine.position().index() > copy.snapshot().position().index() ? Copy.of(mine, copy.log()) : copy;
    }

    private void choose(Copy copy, ReplicationEvent event) {
        LOG.info("Shard {}: recovered up to {}", group.shard(), copy.log().last());
        group.count(event);
        inquiry.close();
        raiseTerm(copy.log().last().term());
        onChosen.accept(copy.with(promises));
    }

    private void askLater(String reason) {
        if (!reason.equals(waitingFor)) {
            LOG.warn("Shard {}: recovery waits for {}", group.shard(), reason);
        }
        waitingFor = reason;
        group.loop().schedule(group.timeoutNs(), () -> inquiry.ask(claim, promises));
    }
}
