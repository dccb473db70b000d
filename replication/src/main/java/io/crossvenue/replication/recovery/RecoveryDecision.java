package io.crossvenue.replication.recovery;

import io.crossvenue.replication.LossWarning;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.StoredLog;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What follows from a complete survey: whose log to take, and whether that log may lack committed entries. */
final class RecoveryDecision {
    private final ReplicaGroup group;
    private final NavigableMap<Integer, DurableState> standings;
    private final List<Integer> absent;
    /** Those whose logs may be taken. */
    private final NavigableMap<Integer, DurableState> logs;

    private final Position newest;
    private final boolean hasWorkingMajority;

    /** Why a replica stays out. */
    record Objection(ReplicationEvent event, String waitingFor) {}

    RecoveryDecision(RecoveryResponses responses, DurableState own) {
        group = responses.group();
        standings = responses.current();
        standings.put(group.self(), own);
        hasWorkingMajority = responses.hasWorkingMajority();
        absent = hasWorkingMajority ? List.of() : responses.missing();
        logs = new TreeMap<>(standings);
        if (hasWorkingMajority) {
            // They have every committed entry. A log that goes further may be from before a restore.
            logs.values().removeIf(durableState -> durableState.phase() != DurableState.Phase.VOTING);
        }
        newest = logs.values().stream()
                .map(DurableState::last)
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    Position newest() {
        return newest;
    }

    /** The routers whose logs end at {@link #newest}. This one is among them if it needs no copy. */
    List<Integer> sources() {
        return routers(durableState -> durableState.last().equals(newest)).stream()
                .filter(router -> router == group.self() || logs.containsKey(router))
                .toList();
    }

    /** The routers that the recovery goes on without, on an operator's word alone. */
    List<Integer> absent() {
        return absent;
    }

    /** @param vouched routers whose losses an operator has accepted. This router's own number stands for all losses. */
    Optional<Objection> objection(Set<Integer> vouched) {
        if (routers(durableState -> durableState.condition() != StoredLog.Condition.EMPTY)
                .isEmpty()) {
            return objectionToEmptyDisks(vouched);
        } else if (vouched.contains(group.self()) || !mayLackEntries()) {
            return Optional.empty();
        }
        Position witnessed = Objects.requireNonNull(standings.get(group.self())).witnessed();
        List<Integer> forgetful = routers(durableState -> durableState.hasForgotten(newest)).stream()
                .filter(router -> !vouched.contains(router))
                .toList();
        if (witnessed.isAfter(newest)) {
            return object(
                    ReplicationEvent.WITNESS_AHEAD_OF_ALL,
                    "a log that reaches " + witnessed + ", which this router once synced; the newest ends at " + newest,
                    NextStep.acceptLoss(group.self()));
        } else if (forgetful.size() >= group.majority()) {
            return object(
                    ReplicationEvent.TOO_MANY_DISKS_LOST,
                    "an operator; the disks of routers " + forgetful
                            + " are empty, damaged or old, so acknowledged orders may be missing",
                    NextStep.acceptLoss(group.self()));
        }
        return Optional.empty();
    }

    /** Every backup may be older than an added shard, so only such a shard can begin again from nothing. */
    private Optional<Objection> objectionToEmptyDisks(Set<Integer> vouched) {
        boolean added = group.placement().added() != null;
        return added && vouched.contains(group.self())
                ? Optional.empty()
                : object(
                        ReplicationEvent.TOO_MANY_DISKS_LOST,
                        "a replica that has a log; every disk is empty",
                        added ? NextStep.acceptLoss(group.self()) : NextStep.RESTORE_A_BACKUP);
    }

    /** The warnings of the history that goes on. A disk from before a restore may have brought others. */
    LossWarnings warningsAmong(LossWarnings heard) {
        LossWarnings kept = logs.values().stream()
                .filter(durableState -> durableState.phase() == DurableState.Phase.VOTING
                        || durableState.last().term() == newest.term())
                .map(durableState -> durableState.hardState().lossWarnings())
                .reduce(LossWarnings.NONE, LossWarnings::merge);
        return hasWorkingMajority ? kept : kept.followedBy(heard);
    }

    /** See {@link LossWarning#whatIsMissing} before changing the last sentence. */
    Optional<LossWarning> unwitnessedStart(long serial) {
        String text = "Routers " + unproven() + " started with nothing to show that their disks were current."
                + " If they were restored from backups, everything after " + newest + " is missing.";
        return Optional.of(new LossWarning(LossWarning.Kind.UNWITNESSED_START, serial, text))
                .filter(warning -> mayLackEntries());
    }

    /**
     * Present if only an operator's word lets the recovery go on, or a witness saw more committed than any log has.
     *
     * @param mayHold routers that the shard may have moved to, and that it goes on without
     */
    Optional<LossWarning> loss(long serial, List<Integer> mayHold) {
        List<Integer> without =
                Stream.concat(absent.stream(), mayHold.stream()).sorted().toList();
        boolean vouched = !without.isEmpty() || objection(Set.of()).isPresent();
        if (!vouched && !(mayLackEntries() && highest(DurableState::witnessedCommitIndex) > newest.index())) {
            return Optional.empty();
        }
        Position witnessed = highest(DurableState::witnessed);
        String text = (vouched ? "an operator vouched for a recovery" : "the shard recovered")
                + " from disks that may be old" + (without.isEmpty() ? "" : ", and without routers " + without)
                + "; whatever came after " + newest + " may be missing"
                + (witnessed.isAfter(newest) ? ", and the log once reached " + witnessed : "");
        return Optional.of(new LossWarning(LossWarning.Kind.LOSS, serial, text));
    }

    /** Whether entries may be missing, and only an operator's word lets the recovery go on. */
    boolean needsAVouch() {
        return mayLackEntries() && (!absent.isEmpty() || objection(Set.of()).isPresent());
    }

    /**
     * The peers whose choice of a log must come before this one's, or that have yet to give way. Those that need no vouch
     * choose from the same logs, so they do not wait for each other.
     */
    List<Integer> peersChoosing() {
        return routers(durableState -> durableState.choice() == DurableState.Choice.NEXT
                        || (durableState.choice() == DurableState.Choice.MADE && needsAVouch()))
                .stream()
                .filter(router -> !hasWorkingMajority)
                .toList();
    }

    /** Whether a peer already votes after an accepted loss that this former replica knows nothing of. */
    boolean wentOnWithout(HardState former) {
        long known = former.lossWarnings().serialOf(LossWarning.Kind.LOSS);
        return standings.values().stream()
                .anyMatch(durableState -> durableState.phase() == DurableState.Phase.VOTING
                        && durableState.hardState().lossWarnings().serialOf(LossWarning.Kind.LOSS) > known);
    }

    /** An entry was committed on a majority, so it can be missing only if a majority may have lost it. */
    boolean mayLackEntries() {
        return unproven().size() >= group.majority();
    }

    private List<Integer> unproven() {
        List<Integer> answered = routers(durableState ->
                durableState.phase() == DurableState.Phase.UNWITNESSED || durableState.hasForgotten(newest));
        return Stream.concat(answered.stream(), absent.stream()).sorted().toList();
    }

    private <T extends Comparable<T>> T highest(Function<DurableState, T> field) {
        return standings.values().stream()
                .map(field)
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private List<Integer> routers(Predicate<DurableState> test) {
        return standings.entrySet().stream()
                .filter(router -> test.test(router.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Optional<Objection> object(ReplicationEvent event, String waitingFor, String step) {
        return Optional.of(new Objection(event, NextStep.after(waitingFor, step)));
    }
}
