package io.crossvenue.replication.recovery;

import io.crossvenue.replication.format.Fields;
import io.crossvenue.replication.log.Doubts;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.Promises;
import io.crossvenue.replication.log.Stored;
import io.crossvenue.replication.recovery.Standing.Phase;
import java.nio.ByteBuffer;
import java.util.List;

/** The reply to a {@link Question} of the same round. */
record Answer(long round, Standing standing) {
    private static final List<Stored.Condition> CONDITIONS =
            List.of(Stored.Condition.INTACT, Stored.Condition.DAMAGED, Stored.Condition.EMPTY);
    private static final List<Phase> PHASES = List.of(Phase.VOTING, Phase.WITNESSED, Phase.UNWITNESSED);
    private static final int FIXED_BYTES = 3 * Long.BYTES + 2 * Position.BYTES + 2;

    byte[] encode() {
        Promises promises = standing.promises();
        return Fields.write(
                FIXED_BYTES + promises.encodedBytes() + promises.doubts().encodedBytes(), to -> {
                    promises.write(to.putLong(round).putLong(standing.generation()));
                    standing.last().write(to);
                    standing.witnessed().write(to.put((byte) CONDITIONS.indexOf(standing.condition())));
                    to.putLong(standing.witnessedCommitIndex());
                    promises.doubts().write(to.put((byte) PHASES.indexOf(standing.phase())));
                });
    }

    static Answer decode(byte[] frame, int replicas) {
        return Fields.parse(
                ByteBuffer.wrap(frame), from -> new Answer(Fields.naturalLong(from), readStanding(from, replicas)));
    }

    private static Standing readStanding(ByteBuffer from, int replicas) {
        long generation = Fields.naturalLong(from);
        Promises promises = Promises.read(from, replicas);
        Position last = Position.read(from);
        Stored.Condition condition = Fields.oneOf(from, CONDITIONS);
        Position witnessed = Position.read(from);
        long commitIndex = Fields.naturalLong(from);
        Phase phase = Fields.oneOf(from, PHASES);
        return new Standing(
                generation, promises.withDoubts(Doubts.read(from)), last, condition, witnessed, commitIndex, phase);
    }
}
