package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.log.Generations;
import io.crossvenue.replication.log.HardState;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The other replicas' answers in one round, and whether they are enough to recover from.
 *
 * @param known the newest generations that anyone has told of
 * @param excused routers that an operator has vouched away, and that cannot be reached or have long been silent
 */
record RecoveryResponses(
        ReplicaGroup group, HardState known, NavigableMap<Integer, DurableState> answers, Set<Integer> excused) {
    /** The answers that come from each router's newest life. No other may count. */
    NavigableMap<Integer, DurableState> current() {
        NavigableMap<Integer, DurableState> current = new TreeMap<>(answers);
        current.entrySet()
                .removeIf(answer -> isWrittenOff(answer.getKey())
                        || answer.getValue().generation() < known.generation(group.rankOf(answer.getKey())));
        return current;
    }

    /** Whether replicas that vote make a majority of the whole group without this one. Then no one else is needed. */
    boolean hasWorkingMajority() {
        return current().values().stream()
                        .filter(durableState -> durableState.phase() == DurableState.Phase.VOTING)
                        .count()
                >= group.majority();
    }

    /** Two replicas with old disks must each be able to claim a generation while the other has not yet. */
    boolean allowsAClaim() {
        return hasWorkingMajority() || silent().isEmpty();
    }

    boolean isComplete() {
        return hasWorkingMajority() || (silent().isEmpty() && outdated().isEmpty());
    }

    /** The routers that must still answer, if there is no working majority. */
    List<Integer> silent() {
        return missing().stream()
                .filter(router -> !answers.containsKey(router) && !excused.contains(router))
                .toList();
    }

    /** The routers that have answered from a life that was superseded. */
    List<Integer> outdated() {
        return missing().stream().filter(answers::containsKey).toList();
    }

    /** The routers with no answer that counts. One that was written off earlier has taken part in nothing since. */
    List<Integer> missing() {
        Set<Integer> counted = current().keySet();
        return group.others().stream()
                .filter(router -> !counted.contains(router) && !isWrittenOff(router))
                .sorted()
                .toList();
    }

    private boolean isWrittenOff(int router) {
        return Generations.isWrittenOff(known.generation(group.rankOf(router)));
    }
}
