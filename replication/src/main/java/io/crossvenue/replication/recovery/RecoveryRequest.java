package io.crossvenue.replication.recovery;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;

/**
 * What a recovering replica asks each of the others.
 *
 * @param claim its new generation, which shuts out its earlier ones; 0 until it has chosen one
 * @param yours the newest generation that it has heard of for the replica that it asks
 */
public record RecoveryRequest(long round, long claim, long yours) {
    byte[] encode() {
        return BinaryFields.write(
                3 * Long.BYTES, to -> to.putLong(round).putLong(claim).putLong(yours));
    }

    static RecoveryRequest decode(byte[] frame) {
        return BinaryFields.parse(
                ByteBuffer.wrap(frame),
                from -> new RecoveryRequest(
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from),
                        BinaryFields.naturalLong(from)));
    }
}
