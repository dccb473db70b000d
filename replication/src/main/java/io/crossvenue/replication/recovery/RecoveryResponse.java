package io.crossvenue.replication.recovery;

import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.recovery.DurableState.Choice;
import io.crossvenue.replication.recovery.DurableState.Phase;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The reply to a {@link RecoveryRequest} of the same round, and the time by its sender's clock. */
record RecoveryResponse(long round, long wallMicros, DurableState durableState) {
    private static final List<StoredLog.Condition> CONDITIONS =
            List.of(StoredLog.Condition.INTACT, StoredLog.Condition.DAMAGED, StoredLog.Condition.EMPTY);
    /** One byte holds both. A will that 0.6.0 stored has one of the first three values. */
    private static final List<Stage> STAGES = Stream.of(Choice.OPEN, Choice.NEXT, Choice.MADE)
            .flatMap(choice ->
                    Stream.of(Phase.VOTING, Phase.WITNESSED, Phase.UNWITNESSED).map(phase -> new Stage(choice, phase)))
            .toList();

    private static final int FIXED_BYTES = 5 * Long.BYTES + 2 * Position.BYTES + 2;

    private record Stage(Choice choice, Phase phase) {}

    byte[] encode() {
        HardState hardState = durableState.hardState();
        return BinaryFields.write(
                FIXED_BYTES
                        + hardState.encodedBytes()
                        + hardState.lossWarnings().encodedBytes(),
                to -> {
                    hardState.write(to.putLong(round).putLong(wallMicros).putLong(durableState.generation()));
                    durableState.last().write(to);
                    durableState.witnessed().write(to.put((byte) CONDITIONS.indexOf(durableState.condition())));
                    to.putLong(durableState.witnessedCommitIndex()).putLong(durableState.declaredLoss());
                    hardState.lossWarnings().write(to.put((byte)
                            STAGES.indexOf(new Stage(durableState.choice(), durableState.phase()))));
                });
    }

    static RecoveryResponse decode(byte[] frame, int replicas) {
        return BinaryFields.parse(
                ByteBuffer.wrap(frame),
                from -> new RecoveryResponse(
                        BinaryFields.naturalLong(from), from.getLong(), readDurableState(from, replicas)));
    }

    private static DurableState readDurableState(ByteBuffer from, int replicas) {
        long generation = BinaryFields.naturalLong(from);
        HardState hardState = HardState.read(from, replicas);
        Position last = Position.read(from);
        StoredLog.Condition condition = BinaryFields.oneOf(from, CONDITIONS);
        Position witnessed = Position.read(from);
        long commitIndex = BinaryFields.naturalLong(from);
        long declaredLoss = BinaryFields.naturalLong(from);
        Stage stage = BinaryFields.oneOf(from, STAGES);
        return new DurableState(
                generation,
                hardState.withLossWarnings(LossWarnings.read(from)),
                last,
                condition,
                witnessed,
                commitIndex,
                stage.phase,
                declaredLoss,
                stage.choice);
    }
}
