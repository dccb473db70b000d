package io.crossvenue.replication.recovery;

import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.StoredLog;

/**
 * What a replica has on its disk, all of it synced.
 *
 * @param generation its own, or the one that it claims if it is recovering
 * @param witnessed where its log once ended, if a witness says so and it has not yet recovered
 * @param witnessedCommitIndex how far that witness knew the log to be committed
 * @param declaredLoss the serial of the loss that its own recovery declared in this process, or 0. No disk holds this.
 * @param choice how near its recovery is to choosing a log. No disk holds this either.
 */
public record DurableState(
        long generation,
        HardState hardState,
        Position last,
        StoredLog.Condition condition,
        Position witnessed,
        long witnessedCommitIndex,
        Phase phase,
        long declaredLoss,
        Choice choice) {
    public DurableState(
            long generation,
            HardState hardState,
            Position last,
            StoredLog.Condition condition,
            Position witnessed,
            long witnessedCommitIndex,
            Phase phase) {
        this(generation, hardState, last, condition, witnessed, witnessedCommitIndex, phase, 0, Choice.OPEN);
    }

    /** Whether a replica takes part in Raft, and if it is recovering, whether it has a witness. */
    public enum Phase {
        VOTING,
        WITNESSED,
        UNWITNESSED
    }

    /** A replica that needs a vouch chooses its log while no other does. */
    public enum Choice {
        OPEN,
        /** It has an operator's word, and asks once more whether a peer is choosing. */
        NEXT,
        /** It is copying or writing the log that it chose. */
        MADE
    }

    /** That of a replica that takes part in Raft. */
    public static DurableState of(DurableLog log) {
        return voting(log.generation(), log.hardState(), log.last());
    }

    static DurableState voting(long generation, HardState hardState, Position last) {
        return new DurableState(
                generation, hardState, last, StoredLog.Condition.INTACT, Position.START, 0, Phase.VOTING);
    }

    static DurableState unwitnessed(
            long generation, HardState hardState, Position last, StoredLog.Condition condition) {
        return new DurableState(generation, hardState, last, condition, Position.START, 0, Phase.UNWITNESSED);
    }

    public DurableState declaring(long loss) {
        return new DurableState(
                generation, hardState, last, condition, witnessed, witnessedCommitIndex, phase, loss, choice);
    }

    DurableState with(Choice now) {
        return new DurableState(
                generation, hardState, last, condition, witnessed, witnessedCommitIndex, phase, declaredLoss, now);
    }

    /** Whether it is known to have lost something that the newest log may not make good. A witness says how much. */
    boolean hasForgotten(Position newest) {
        return witnessed.equals(Position.START) ? condition != StoredLog.Condition.INTACT : witnessed.isAfter(newest);
    }
}
