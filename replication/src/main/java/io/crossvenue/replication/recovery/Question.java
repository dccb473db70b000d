package io.crossvenue.replication.recovery;

import io.crossvenue.replication.format.Fields;
import java.nio.ByteBuffer;

/**
 * What a recovering replica asks each of the others.
 *
 * @param claim its new generation, which shuts out its earlier ones; 0 until it has chosen one
 * @param yours the newest generation that it has heard of for the replica that it asks
 */
public record Question(long round, long claim, long yours) {
    byte[] encode() {
        return Fields.write(
                3 * Long.BYTES, to -> to.putLong(round).putLong(claim).putLong(yours));
    }

    static Question decode(byte[] frame) {
        return Fields.parse(
                ByteBuffer.wrap(frame),
                from -> new Question(Fields.naturalLong(from), Fields.naturalLong(from), Fields.naturalLong(from)));
    }
}
