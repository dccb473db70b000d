package io.crossvenue.replication.recovery;

import io.crossvenue.replication.LossWarning;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.log.Generations;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LogBatch;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.peer.PlacementNotices;
import io.crossvenue.replication.recovery.DurableState.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a replica that may have forgotten to a state that keeps every promise it could have made. Each round needs
 * answers from a working majority, or else from all the others: see {@link RecoveryResponses}.
 *
 * <ol>
 *   <li>It asks, and claims a generation above any that they know of it.
 *   <li>It asks again, and each shuts out its earlier lives. No commit or election that one of them then joins counts
 *       their word.
 *   <li>It asks the same processes once more. Whatever was decided with that word is in one of these answers.
 *   <li>It takes the newest log, the highest term and a spent vote, and syncs them.
 * </ol>
 */
public final class Recovery implements RecoveryResponder.Source {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    /** An operator vouches for what the status shows now, and not for whatever is lost later. */
    private static final long VOUCH_LASTS_NS = TimeUnit.MINUTES.toNanos(2);

    private final ReplicaGroup group;
    private final PeerPort port;
    private final CopyClient copies;
    private final Consumer<ReplicaCopy> onChosen;
    private final RandomGenerator random;
    /** Each is here once for every vouch that has yet to lapse. */
    private final List<Integer> vouched = new ArrayList<>();

    private final RecoveryRounds rounds;
    private final FormerLogs formerLogs;
    private final StoredLog own;
    private final Witness witness;
    private final Witness.@Nullable Testimony testimony;
    private final long startedNs;
    private HardState hardState;
    /** Those of every disk, whichever history it is from. */
    private LossWarnings heardWarnings;

    private long claim;
    /** False from a verdict until the next round, if there is one. */
    private boolean asking;

    private boolean abandoned;
    private boolean answered;
    private boolean tookAClaim;
    private boolean awaitedByPeer;
    /** A peer knows of a later life than the witness's, which may have acknowledged more. */
    private boolean witnessOutlived;
    /** The serial of the loss that this recovery has declared, or 0. */
    private long declaredLoss;

    /** The newest that any running process has declared. A warning that only a disk brings is no operator's word for now. */
    private long newestDeclaredLoss;

    /** What {@link #newestDeclaredLoss} was when the last verdict had an objection. */
    private long lossWhenObjected = Long.MAX_VALUE;

    /** Where its own log ends, or a former replica's once it has chosen that. Peers then take no less. */
    private Position last;

    private Choice choice = Choice.OPEN;
    private boolean neededAVouch;
    private String waitingFor = "";

    /** @param onChosen told once what to install. Until it is installed, this goes on answering peers. */
    public Recovery(
            ReplicaGroup group,
            PeerPort port,
            CopyClient copies,
            StoredLog own,
            Witness witness,
            Consumer<ReplicaCopy> onChosen) {
        this.group = group;
        this.port = port;
        this.copies = copies;
        this.own = own;
        this.witness = witness;
        this.testimony = witness.read();
        this.onChosen = onChosen;
        this.random = group.host().newRandom();
        this.startedNs = group.loop().nowNs();
        this.hardState = own.copy().log().hardState();
        this.heardWarnings = hardState.lossWarnings();
        this.formerLogs = new FormerLogs(group, port, copies);
        this.last = own.copy().log().last();
        this.rounds = new RecoveryRounds(group, this::generationOf, new Answers());
        if (testimony != null) {
            raiseTerm(testimony.term());
            hardState = hardState.withGeneration(group.rank(), testimony.generation());
        }
    }

    public void start() {
        rounds.open(port, group.others(), group.serviceOfEpoch(RecoveryResponder.SERVICE));
        ask();
    }

    /** In place of {@link #start}, for a log from an {@link Inheritance}: that life has forgotten nothing, and goes on. */
    public void carryOn() {
        claim = generationOf(group.self());
        choose(own.copy(), ReplicationEvent.INHERITED);
    }

    /** Whether too many disks are lost, and no operator has given any word, here or elsewhere. */
    public boolean awaitsAVouch() {
        return neededAVouch && vouched.isEmpty() && newestDeclaredLoss <= lossWhenObjected;
    }

    /** Whether it has made a claim or taken one. No recovery ends on answers to a question without one. */
    public boolean hasPromised() {
        return claim > 0 || tookAClaim;
    }

    /** Gives up, as a process that died would. Nothing is chosen afterwards. */
    public void abandon() {
        abandoned = true;
        asking = false;
        rounds.close();
    }

    public void vouchWithout(int router) {
        LOG.warn("Shard {}: an operator has vouched for a recovery without router {}", group.shard(), router);
        vouched.add(router);
        group.loop().schedule(VOUCH_LASTS_NS, () -> vouched.remove(Integer.valueOf(router)));
        consider();
    }

    /** All that has been heard, with peers' claims made since the log was chosen. */
    public HardState hardState() {
        return hardState;
    }

    /** See {@link DurableState#declaredLoss}. */
    public long declaredLoss() {
        return declaredLoss;
    }

    public String waitingFor() {
        RecoveryResponses responses = responses(rounds.answers());
        List<Integer> unreached = responses.silent().stream()
                .filter(router -> !rounds.isLinked(router))
                .toList();
        if (holdsAbandonedHistory()) {
            return NextStep.after(
                    "an operator; the shard was vouched for without this router, so its folder may hold history that"
                            + " the others have given up",
                    NextStep.emptyTheFolder(group.self()));
        } else if (!asking || responses.isComplete()) {
            return waitingFor.isEmpty() ? "its peers to confirm" : waitingFor;
        } else if (!unreached.isEmpty()) {
            return "an answer from " + NextStep.orGoOnWithout(port.explain(unreached));
        } else if (!responses.outdated().isEmpty()) {
            return NextStep.after(
                    "routers " + responses.outdated() + " to begin their own recovery",
                    NextStep.followStatusOf(responses.outdated()));
        }
        // Each new round has silent peers for a moment, which must not hide the last verdict.
        return waitingFor.isEmpty() ? "an answer from " + port.explain(responses.silent()) : waitingFor;
    }

    /** A claim is kept only in memory: if this process dies, the next one recovers too, and hears it from the others. */
    @Override
    public void answer(int router, RecoveryRequest question, Consumer<DurableState> reply) {
        hardState = hardState.withGeneration(group.rankOf(router), question.claim());
        tookAClaim |= question.claim() > 0;
        // A fellow newcomer that has claimed nothing relies on nothing, and must not cost this one its inheritance.
        if (!answered && (question.claim() > 0 || !group.placement().joining().contains(router))) {
            Heir.noteAnswer(witness);
            answered = true;
        }
        if (question.choosesNext() && asking && choice == Choice.OPEN) {
            ask(); // The asker may go on once it has this reply, so what it answered earlier is out of date.
        }
        reply.accept(durableState().declaring(declaredLoss).with(choice));
        if (claim == 0
                && question.claim() > 0
                && question.yours() > durableState().generation()) {
            // The asker has heard enough to claim, perhaps on an operator's word, and can count only a newer life of
            // this one.
            hardState = hardState.withGeneration(group.rank(), question.yours());
            awaitedByPeer = true;
            group.loop().execute(this::consider);
        }
    }

    private DurableState durableState() {
        LogBatch log = own.copy().log();
        long generation = claim > 0 ? claim : log.hardState().generation(group.rank());
        if (testimony != null && !port.wasReplaced()) {
            return new DurableState(
                    generation,
                    hardState,
                    last,
                    own.condition(),
                    testimony.last(),
                    testimony.commitIndex(),
                    witnessOutlived ? DurableState.Phase.UNWITNESSED : DurableState.Phase.WITNESSED);
        }
        // What another machine acknowledged under this number is on neither this disk nor this witness.
        StoredLog.Condition condition = port.wasReplaced() && own.condition() == StoredLog.Condition.INTACT
                ? StoredLog.Condition.DAMAGED
                : own.condition();
        return DurableState.unwitnessed(generation, hardState, last, condition);
    }

    private void ask() {
        if (abandoned) {
            return;
        }
        asking = true;
        rounds.nextRound(claim);
        consider();
    }

    private void consider() {
        if (!asking || holdsAbandonedHistory()) {
            return;
        }
        RecoveryResponses all = responses(rounds.answers());
        RecoveryResponses confirmed = responses(rounds.confirmations());
        if (claim == 0 || generationOf(group.self()) > claim) {
            if (all.allowsAClaim() || (claim == 0 && awaitedByPeer)) {
                WitnessDeposits.dropAll(group, witness);
                witness.retire(); // Its generation is about to be shut out, even if the right disk is then put back.
                witnessOutlived |= testimony != null && generationOf(group.self()) > testimony.generation();
                claim = Generations.claimAbove(generationOf(group.self()), wallMicros(), random);
                Heir.noteClaim(witness, generationOf(group.self()), claim);
                hardState = hardState.withGeneration(group.rank(), claim);
                ask();
            }
        } else if (confirmed.isComplete()) {
            asking = false;
            if (!confirmed.missing().isEmpty() && confirmed.hasWorkingMajority()) {
                group.count(ReplicationEvent.RECOVERED_FROM_A_MAJORITY);
            }
            act(new RecoveryDecision(confirmed, durableState()));
        } else if (all.isComplete()) {
            ask();
        }
    }

    /** Its snapshot and archive may hold entries that were committed and then given up, which no log could undo. */
    private boolean holdsAbandonedHistory() {
        return Generations.isWrittenOff(generationOf(group.self())) && own.condition() != StoredLog.Condition.EMPTY;
    }

    private RecoveryResponses responses(NavigableMap<Integer, DurableState> answers) {
        Set<Integer> excused =
                vouched.stream().filter(router -> !rounds.mayAnswer(router)).collect(Collectors.toSet());
        return new RecoveryResponses(group, hardState, answers, excused);
    }

    private void act(RecoveryDecision decision) {
        // One operator's word serves all the replicas that were waiting for it.
        boolean acceptedElsewhere = newestDeclaredLoss > lossWhenObjected;
        List<Integer> mayHold = mayHoldTheShard(decision);
        Optional<RecoveryDecision.Objection> objection = acceptedElsewhere
                ? decision.objection(Set.of(group.self()))
                : awaitWordFrom(mayHold).or(() -> decision.objection(Set.copyOf(vouched)));
        neededAVouch = objection.isPresent() && decision.needsAVouch();
        if (objection.isPresent()) {
            lossWhenObjected = newestDeclaredLoss;
            choice = Choice.OPEN;
            group.count(objection.get().event());
            askLater(objection.get().waitingFor());
            return;
        }
        if (decision.mayLackEntries() && mayYetHearOfAMove()) {
            waitingFor = "word of any routers that were added after this disk was copied";
            group.loop().schedule(group.beatNs(), this::ask);
            return;
        }
        if (!mayChooseNow(decision)) {
            return;
        }
        choice = Choice.MADE;
        hardState = hardState.withOnly(acceptedElsewhere ? heardWarnings : decision.warningsAmong(heardWarnings));
        long serial = Math.max(heardWarnings.highestSerial() + 1, Generations.at(rounds.agreedWallMicros()));
        decision.unwitnessedStart(serial).ifPresent(this::warn);
        if (!acceptedElsewhere) {
            decision.loss(serial, mayHold).ifPresent(this::warn);
        }
        if (decision.mayLackEntries()) {
            skipTerms();
        }
        for (int router : decision.absent()) {
            hardState = hardState.withGeneration(
                    group.rankOf(router), Generations.writeOff(generationOf(router), wallMicros()));
        }
        Optional<ReplicaCopy> former = formerLogs
                .newestOf(router -> decision.needsAVouch() && !vouched.contains(router))
                .filter(copy -> copy.log().last().isAfter(decision.newest()))
                .filter(copy -> !decision.wentOnWithout(copy.log().hardState()));
        if (former.isPresent()) {
            last = former.get().log().last();
            choose(former.get(), ReplicationEvent.RECOVERED_PEER_LOG);
        } else {
            take(decision);
        }
    }

    /**
     * Replicas differ in which routers they reach and were told to go on without, so one that needs a vouch chooses alone, and
     * the rest then see its log. It says that it is next before it asks, so of any two at least one hears of the other. The
     * higher router number gives way. If this returns false, it has arranged to ask again.
     */
    private boolean mayChooseNow(RecoveryDecision decision) {
        List<Integer> choosing = decision.peersChoosing();
        if (!choosing.isEmpty()) {
            if (!decision.needsAVouch() || choosing.get(0) < group.self()) {
                choice = Choice.OPEN;
            }
            askLater(NextStep.after("routers " + choosing + " to take a log first", NextStep.followStatusOf(choosing)));
            return false;
        } else if (decision.needsAVouch() && choice == Choice.OPEN) {
            choice = Choice.NEXT;
            group.loop().execute(this::ask);
            return false;
        }
        return true;
    }

    /** A shard with one replica never moves. */
    private boolean mayYetHearOfAMove() {
        return !group.others().isEmpty()
                && (group.loop().nowNs() - startedNs < PlacementNotices.AWAITED_NS || port.isStoringPlacement());
    }

    /** One fast clock must not decide, or later restores would skip nothing until the others had caught up with it. */
    private void skipTerms() {
        long nowMicros = rounds.agreedWallMicros();
        long startedMicros = nowMicros - (group.loop().nowNs() - startedNs) / 1_000;
        // A higher term was raised by a peer for this same start, and raising it again would cost an election.
        if (hardState.term() <= TermFloor.at(startedMicros)) {
            raiseTerm(TermFloor.at(nowMicros) + 1);
        }
    }

    /**
     * The routers that may have got a replica since, for all that this one knows. Before a loss is accepted, so too those that
     * may have had one earlier. Any one could hold the newest log.
     */
    private List<Integer> mayHoldTheShard(RecoveryDecision decision) {
        List<Integer> former = decision.needsAVouch() ? formerLogs.askTheUnheard() : List.of();
        List<Integer> unheard = Stream.concat(port.yetToTellPlacement().stream(), former.stream())
                .filter(router -> !group.isPeer(router))
                .distinct()
                .toList();
        return decision.mayLackEntries() ? unheard : List.of();
    }

    private Optional<RecoveryDecision.Objection> awaitWordFrom(List<Integer> mayHold) {
        List<Integer> awaited =
                mayHold.stream().filter(router -> !vouched.contains(router)).toList();
        if (awaited.isEmpty()) {
            return Optional.empty();
        }
        String word = port.yetToTellPlacement().stream().anyMatch(awaited::contains)
                ? "word of where the replicas are, since they may have moved after this disk was copied, from "
                : "any log that was left behind when the shard moved, from ";
        boolean onTheirWay = awaited.stream().allMatch(router -> formerLogs.isOnItsWay(router) && port.hears(router));
        return Optional.of(new RecoveryDecision.Objection(
                ReplicationEvent.PLACEMENT_UNPROVEN,
                word + (onTheirWay ? "routers " + awaited : NextStep.orGoOnWithout(port.explain(awaited)))));
    }

    private void take(RecoveryDecision decision) {
        List<Integer> sources = decision.sources();
        if (sources.contains(group.self())) {
            choose(own.copy(), ReplicationEvent.RECOVERED_OWN_LOG);
            return;
        }
        int source = sources.get(random.nextInt(sources.size()));
        waitingFor = "a copy of the log of router " + source;
        copies.fetch(source, true, copy -> {
            if (abandoned) {
                return;
            }
            if (copy.isPresent() && !decision.newest().isAfter(copy.get().log().last())) {
                choose(copy.get(), ReplicationEvent.RECOVERED_PEER_LOG);
            } else {
                choice = Choice.OPEN;
                askLater(waitingFor);
            }
        });
    }

    private void choose(ReplicaCopy copy, ReplicationEvent event) {
        LOG.info("Shard {}: recovered up to {}", group.shard(), copy.log().last());
        group.count(event);
        rounds.close();
        raiseTerm(copy.log().last().term());
        onChosen.accept(copy.with(hardState));
    }

    private void askLater(String reason) {
        if (!reason.equals(waitingFor)) {
            LOG.warn("Shard {}: recovery waits for {}", group.shard(), reason);
        }
        waitingFor = reason;
        group.loop().schedule(group.timeoutNs(), this::ask);
    }

    private void warn(LossWarning warning) {
        hardState = hardState.withLossWarnings(LossWarnings.of(warning));
        heardWarnings = heardWarnings.merge(hardState.lossWarnings());
        if (warning.kind() == LossWarning.Kind.LOSS) {
            declaredLoss = warning.serial();
            newestDeclaredLoss = declaredLoss;
        }
    }

    /** It may have voted in any term up to the highest that anyone knows, so its vote there counts as spent. */
    private void raiseTerm(int term) {
        hardState = hardState.withVote(Math.max(term, hardState.term()), group.self());
    }

    private long generationOf(int router) {
        return hardState.generation(group.rankOf(router));
    }

    private long wallMicros() {
        return group.loop().wallMicros();
    }

    private final class Answers implements RecoveryRounds.Listener {
        @Override
        public void heard(DurableState durableState) {
            raiseTerm(Math.max(
                    durableState.hardState().term(), durableState.last().term()));
            heardWarnings = heardWarnings.merge(durableState.hardState().lossWarnings());
            newestDeclaredLoss = Math.max(newestDeclaredLoss, durableState.declaredLoss());
            if (asking) {
                hardState = hardState.withOnly(hardState.lossWarnings().followedBy(heardWarnings));
            }
            for (int rank = 0; rank < group.routers().size(); rank++) {
                hardState =
                        hardState.withGeneration(rank, durableState.hardState().generation(rank));
            }
        }

        @Override
        public void changed() {
            consider();
        }

        @Override
        public boolean choosesNext() {
            return choice == Choice.NEXT;
        }
    }
}
