package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.Stored;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What follows from the standings of all the replicas: whose log to take, or why none can be trusted yet.
 *
 * @param sources the routers whose logs end at {@code newest}
 * @param objection empty if the recovery may go on
 */
record Verdict(Position newest, List<Integer> sources, Optional<Objection> objection) {
    /** Why a replica stays out. */
    record Objection(ReplicationEvent event, String waitingFor) {}

    /** @param vouched routers whose losses the operator has accepted */
    static Verdict of(int self, int majority, NavigableMap<Integer, Standing> standings, Set<Integer> vouched) {
        Position newest = standings.values().stream()
                .map(Standing::last)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        List<Integer> sources = routers(standings, standing -> standing.last().equals(newest));
        List<Integer> forgetful = routers(standings, standing -> standing.hasForgotten(newest)).stream()
                .filter(router -> !vouched.contains(router))
                .toList();
        Position witnessed = Objects.requireNonNull(standings.get(self)).witnessed();
        Objection objection = null;
        if (routers(standings, standing -> standing.condition() != Stored.Condition.EMPTY)
                .isEmpty()) {
            objection = new Objection(
                    ReplicationEvent.TOO_MANY_DISKS_LOST, "a replica that has a log; every disk is empty");
        } else if (witnessed.isAfter(newest) && !vouched.contains(self)) {
            objection = new Objection(
                    ReplicationEvent.WITNESS_AHEAD_OF_ALL,
                    "a log that reaches " + witnessed
                            + ", which this router once synced; the newest ends at " + newest
                            + ". To accept the loss, vouch without router " + self);
        } else if (forgetful.size() >= majority) {
            objection = new Objection(
                    ReplicationEvent.TOO_MANY_DISKS_LOST,
                    "an operator; the disks of routers " + forgetful
                            + " are empty, damaged or old, so acknowledged orders may be missing. Put one back, or vouch without it to accept the loss");
        }
        return new Verdict(newest, sources, Optional.ofNullable(objection));
    }

    private static List<Integer> routers(NavigableMap<Integer, Standing> standings, Predicate<Standing> test) {
        return standings.entrySet().stream()
                .filter(router -> test.test(router.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
