package io.crossvenue.replication.recovery;

import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.Doubts;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.recovery.DurableState.Phase;
import java.nio.ByteBuffer;
import java.util.List;

/** The reply to a {@link RecoveryRequest} of the same round. */
record RecoveryResponse(long round, DurableState standing) {
    private static final List<StoredLog.Condition> CONDITIONS =
            List.of(StoredLog.Condition.INTACT, StoredLog.Condition.DAMAGED, StoredLog.Condition.EMPTY);
    private static final List<Phase> PHASES = List.of(Phase.VOTING, Phase.WITNESSED, Phase.UNWITNESSED);
    private static final int FIXED_BYTES = 3 * Long.BYTES + 2 * Position.BYTES + 2;

    byte[] encode() {
        HardState promises = standing.promises();
        return BinaryFields.write(
                FIXED_BYTES + promises.encodedBytes() + promises.doubts().encodedBytes(), to -> {
                    promises.write(to.putLong(round).putLong(standing.generation()));
                    standing.last().write(to);
                    standing.witnessed().write(to.put((byte) CONDITIONS.indexOf(standing.condition())));
                    to.putLong(standing.witnessedCommitIndex());
                    promises.doubts().write(to.put((byte) PHASES.indexOf(standing.phase())));
                });
    }

    static RecoveryResponse decode(byte[] frame, int replicas) {
        return BinaryFields.parse(
                ByteBuffer.wrap(frame),
                from -> new RecoveryResponse(BinaryFields.naturalLong(from), readStanding(from, replicas)));
    }

    private static DurableState readStanding(ByteBuffer from, int replicas) {
        long generation = BinaryFields.naturalLong(from);
        HardState promises = HardState.read(from, replicas);
        Position last = Position.read(from);
        StoredLog.Condition condition = BinaryFields.oneOf(from, CONDITIONS);
        Position witnessed = Position.read(from);
        long commitIndex = BinaryFields.naturalLong(from);
        Phase phase = BinaryFields.oneOf(from, PHASES);
        return new DurableState(
                generation, promises.withDoubts(Doubts.read(from)), last, condition, witnessed, commitIndex, phase);
    }
}
