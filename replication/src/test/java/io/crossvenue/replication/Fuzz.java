package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.format.FormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Seeded damage to bytes that were valid. */
public final class Fuzz {
    private static final int[] AWKWARD = {0, 1, -1, Integer.MAX_VALUE, Integer.MIN_VALUE, 1 << 30};
    public static final int ROUNDS = Integer.getInteger("fuzzRounds", 5_000);

    private Fuzz() {}

    public static byte[] mutate(byte[] valid, RandomGenerator random) {
        byte[] bytes = random.nextInt(4) == 0 ? Arrays.copyOf(valid, random.nextInt(valid.length + 9)) : valid.clone();
        for (int edits = random.nextInt(1, 4); edits > 0 && bytes.length > 0; edits--) {
            int at = random.nextInt(bytes.length);
            if (random.nextBoolean() && at + Integer.BYTES <= bytes.length) {
                ByteBuffer.wrap(bytes).putInt(at, AWKWARD[random.nextInt(AWKWARD.length)]);
            } else {
                bytes[at] = (byte) random.nextInt();
            }
        }
        return bytes;
    }

    /** The sample survives a round trip. Damaged, it is either refused as malformed or means something that does. */
    public static <T> void parser(T sample, Function<T, byte[]> encode, Function<byte[], T> decode) {
        byte[] valid = encode.apply(sample);
        assertThat(encode.apply(decode.apply(valid))).isEqualTo(valid);
        RandomGenerator random = new SplittableRandom(valid.length);
        int refused = 0;
        for (int round = 0; round < ROUNDS; round++) {
            T parsed;
            try {
                parsed = decode.apply(mutate(valid, random));
            } catch (FormatException e) {
                refused++;
                continue;
            }
            byte[] again = encode.apply(parsed);
            assertThat(encode.apply(decode.apply(again))).isEqualTo(again);
        }
        assertThat(refused).isPositive();
    }
}
