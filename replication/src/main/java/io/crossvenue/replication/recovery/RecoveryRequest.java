package io.crossvenue.replication.recovery;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a recovering replica asks each of the others.
 *
 * @param claim its new generation, which shuts out its earlier ones; 0 until it has chosen one
 * @param yours the newest generation that it has heard of for the replica that it asks
 * @param choosesNext whether it means to go on by an operator's word once this round is answered
 */
public record RecoveryRequest(long round, long claim, long yours, boolean choosesNext) {
    private static final List<Boolean> FLAGS = List.of(false, true);

    byte[] encode() {
        return BinaryFields.write(
                3 * Long.BYTES + 1,
                to -> to.putLong(round).putLong(claim).putLong(yours).put((byte) FLAGS.indexOf(choosesNext)));
    }

    static RecoveryRequest decode(byte[] frame) {
        return BinaryFields.parse(
                ByteBuffer.wrap(frame),
                from -> new RecoveryRequest(
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from),
                        BinaryFields.oneOf(from, FLAGS)));
    }
}
