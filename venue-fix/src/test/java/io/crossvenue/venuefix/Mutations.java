package io.crossvenue.venuefix;

import java.nio.ByteBuffer;
import java.util.Random;

/** Damage for fuzz tests. */
public final class Mutations {
    private static final byte[] TELLING = {0, 1, -1, 127, -128, '=', '-', '.', '0', '9'};

    private Mutations() {}

    /** A copy with one to three bytes changed, stretches removed or stretches repeated. */
    public static byte[] of(byte[] original, Random random) {
        byte[] bytes = original.clone();
        for (int edits = 1 + random.nextInt(3); edits > 0 && bytes.length > 0; edits--) {
            int at = random.nextInt(bytes.length);
            int end = Math.min(bytes.length, at + 1 + random.nextInt(24));
            switch (random.nextInt(4)) {
                case 0 -> bytes[at] = (byte) random.nextInt();
                case 1 -> bytes[at] = TELLING[random.nextInt(TELLING.length)];
                case 2 -> bytes = splice(bytes, at, end);
                default -> bytes = splice(bytes, end, at);
            }
        }
        return bytes;
    }

    private static byte[] splice(byte[] bytes, int upTo, int from) {
        return ByteBuffer.allocate(upTo + bytes.length - from)
                .put(bytes, 0, upTo)
                .put(bytes, from, bytes.length - from)
                .array();
    }
}
