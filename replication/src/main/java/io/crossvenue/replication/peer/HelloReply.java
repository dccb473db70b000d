package io.crossvenue.replication.peer;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The answer to a {@link Hello}. A refusal's layout never changes, so that it can be read across versions.
 *
 * @param refusal empty if the link is open
 * @param identity told only to a router that asked for it
 * @param replacements those that the answering router knows of, by which two new machines find each other
 * @param holderAbsent to a router that was replaced: its replacement has no link here. It takes a byte only if it is true, or more follows.
 * @param retired told with the identity: the routers that need not confirm it
 */
record HelloReply(
        String refusal,
        String identity,
        List<Identity.Replacement> replacements,
        boolean holderAbsent,
        List<Integer> retired) {
    HelloReply(String refusal, String identity, List<Identity.Replacement> replacements) {
        this(refusal, identity, replacements, false, List.of());
    }

    static HelloReply refused(String why) {
        return new HelloReply(why, "", List.of());
    }

    boolean accepts() {
        return refusal.isEmpty();
    }

    byte[] encode() {
        return BinaryFields.write((2 + replacements.size()) * Hello.BYTES_MAX, bytes -> {
            BinaryFields.putText(bytes, refusal);
            BinaryFields.putText(bytes, identity);
            bytes.putInt(replacements.size());
            replacements.forEach(
                    other -> Hello.putAddress(bytes.putInt(other.router()).putLong(other.seat()), other.address()));
            if (holderAbsent || !retired.isEmpty()) {
                bytes.put(BinaryFields.flag(holderAbsent));
            }
            retired.forEach(bytes::putInt);
        });
    }

    static HelloReply decode(byte[] frame) {
        return BinaryFields.parse(
                ByteBuffer.wrap(frame),
                bytes -> new HelloReply(
                        BinaryFields.text(bytes),
                        BinaryFields.text(bytes),
                        Stream.generate(() -> new Identity.Replacement(
                                        BinaryFields.natural(bytes),
                                        BinaryFields.naturalLong(bytes),
                                        Hello.address(bytes)))
                                .limit(BinaryFields.natural(bytes))
                                .toList(),
                        bytes.hasRemaining() && BinaryFields.flag(bytes),
                        Stream.generate(() -> BinaryFields.natural(bytes))
                                .limit(bytes.remaining() / Integer.BYTES)
                                .toList()));
    }
}
