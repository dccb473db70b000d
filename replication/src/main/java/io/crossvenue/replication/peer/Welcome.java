package io.crossvenue.replication.peer;

import io.crossvenue.replication.format.Fields;
import java.nio.ByteBuffer;

/**
 * The answer to a {@link Hello}. Its layout never changes, so that a refusal can be read across versions.
 *
 * @param refusal empty if the link is open
 * @param identity told only to a router that asked for it
 * @param seat the highest seat that has been seen for that router's number
 */
record Welcome(String refusal, String identity, int seat) {
    static final Welcome ACCEPTED = refused("");

    static Welcome refused(String why) {
        return new Welcome(why, "", 0);
    }

    byte[] encode() {
        return Fields.write(4 * Hello.BYTES_MAX, bytes -> {
            Fields.putText(bytes, refusal);
            Fields.putText(bytes, identity);
            bytes.putInt(seat);
        });
    }

    static Welcome decode(byte[] frame) {
        return Fields.parse(
                ByteBuffer.wrap(frame),
                bytes -> new Welcome(Fields.text(bytes), Fields.text(bytes), Fields.natural(bytes)));
    }
}
