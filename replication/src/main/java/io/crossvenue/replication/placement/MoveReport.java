package io.crossvenue.replication.placement;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * How one router stands with a shard that is moving.
 *
 * @param epoch the shard's, as that router's replica has it
 * @param percent how much of the archive it has copied
 */
public record MoveReport(int shard, long epoch, Stage stage, int percent) {
    /** A router that expects a replica is copying, has copied or needs a restart. One that holds it is in another stage. */
    public enum Stage {
        NOT_READY,
        FOLLOWING,
        LEADING,
        COPYING,
        COPIED,
        /** It held the shard earlier, and what is left of that is set aside only at a start. */
        NEEDS_A_RESTART,
        /** It votes, and no other replica could lead as well, so the lead would come straight back to it. */
        INDISPENSABLE;

        boolean votes() {
            return this == FOLLOWING || this == LEADING || this == INDISPENSABLE;
        }
    }

    static final int BYTES = 2 * Integer.BYTES + Long.BYTES + 1;

    void write(ByteBuffer to) {
        to.putInt(shard)
                .putLong(epoch)
                .put((byte) List.of(Stage.values()).indexOf(stage))
                .putInt(percent);
    }

    static MoveReport read(ByteBuffer from) {
        return new MoveReport(
                BinaryFields.natural(from),
                BinaryFields.naturalLong(from),
                BinaryFields.oneOf(from, List.of(Stage.values())),
                BinaryFields.natural(from));
    }
}
