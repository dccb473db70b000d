package io.crossvenue.replication.peer;

import io.crossvenue.replication.format.Fields;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The answer to a {@link Hello}. A refusal's layout never changes, so that it can be read across versions.
 *
 * @param refusal empty if the link is open
 * @param identity told only to a router that asked for it
 * @param replacements those that the answering router knows of, by which two new machines find each other
 * @param holderAbsent to a router that was replaced: its replacement has no link here. It takes a byte only if true.
 */
record Welcome(String refusal, String identity, List<Identity.Replacement> replacements, boolean holderAbsent) {
    Welcome(String refusal, String identity, List<Identity.Replacement> replacements) {
        this(refusal, identity, replacements, false);
    }

    static Welcome refused(String why) {
        return new Welcome(why, "", List.of());
    }

    boolean accepts() {
        return refusal.isEmpty();
    }

    byte[] encode() {
        return Fields.write((2 + replacements.size()) * Hello.BYTES_MAX, bytes -> {
            Fields.putText(bytes, refusal);
            Fields.putText(bytes, identity);
            bytes.putInt(replacements.size());
            replacements.forEach(
                    other -> Hello.putAddress(bytes.putInt(other.router()).putLong(other.seat()), other.address()));
            if (holderAbsent) {
                bytes.put(Fields.flag(true));
            }
        });
    }

    static Welcome decode(byte[] frame) {
        return Fields.parse(
                ByteBuffer.wrap(frame),
                bytes -> new Welcome(
                        Fields.text(bytes),
                        Fields.text(bytes),
                        Stream.generate(() -> new Identity.Replacement(
                                        Fields.natural(bytes), Fields.naturalLong(bytes), Hello.address(bytes)))
                                .limit(Fields.natural(bytes))
                                .toList(),
                        bytes.hasRemaining() && Fields.flag(bytes)));
    }
}
