package io.crossvenue.replication.recovery;

import io.crossvenue.replication.format.Fields;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.Promises;
import io.crossvenue.replication.log.Stored;
import java.nio.ByteBuffer;
import java.util.List;

/** The reply to a {@link Question} of the same round. */
record Answer(long round, Standing standing) {
    private static final List<Stored.Condition> CONDITIONS =
            List.of(Stored.Condition.INTACT, Stored.Condition.DAMAGED, Stored.Condition.EMPTY);

    byte[] encode() {
        return Fields.write(2 * Long.BYTES + standing.promises().encodedBytes() + 2 * Position.BYTES + 1, to -> {
            standing.promises().write(to.putLong(round).putLong(standing.generation()));
            standing.last().write(to);
            standing.witnessed().write(to.put((byte) CONDITIONS.indexOf(standing.condition())));
        });
    }

    static Answer decode(byte[] frame, int replicas) {
        return Fields.parse(
                ByteBuffer.wrap(frame),
                from -> new Answer(
                        Fields.naturalLong(from),
                        new Standing(
                                Fields.naturalLong(from),
                                Promises.read(from, replicas),
                                Position.read(from),
                                Fields.oneOf(from, CONDITIONS),
                                Position.read(from))));
    }
}
