package io.crossvenue.router.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossvenue.core.order.OrderKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * The keys of the store's rows. Numbers are big-endian, and each name ends in a zero byte, which no name holds. The
 * value of each row that points to orders ends with the newest of their versions.
 */
final class Rows {
    static final byte[] COPIED_THROUGH = {'c'};
    static final byte[] SUMMED_THROUGH = {'e'};
    static final byte[] FORMAT = {'f'};

    static final byte[] INDEXED = {'i'};
    static final byte[] LANDMARK = {'l'};
    static final byte[] MARKS = {'m'};
    static final byte[] SWEPT_TO = {'p'};
    static final byte[] TIMED_AFTER = {'s'};
    static final byte[] UNSIEVED = {'u'};
    static final byte[] HOLDINGS_START = {'h'};
    static final byte[] HOLDINGS_END = {'h' + 1};

    /** The first bytes of the general table's rows that point to orders, in rising order. */
    static final String POINTERS = "NTntvx";

    private Rows() {}

    /** The key of a row of orders that ends with this version, and the value of a row that points to one order. */
    static byte[] version(long version) {
        return ByteBuffer.allocate(Long.BYTES).putLong(version).array();
    }

    static long longAt(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }

    static byte[] byKey(OrderKey key) {
        return (key.trader() + '\0' + key.contract() + '\0' + key.clientOrderId()).getBytes(UTF_8);
    }

    static byte[] byNumber(long number) {
        return numbered("n", number);
    }

    static byte[] numberRun(long highest) {
        return numbered("N", highest);
    }

    /** Higher numbers sort first. */
    static byte[] byTraderAndNumber(String trader, long number) {
        return numbered("t" + trader + '\0', Long.MAX_VALUE - number);
    }

    /** Higher numbers sort first. */
    static byte[] traderNumberRun(String trader, long lowest) {
        return numbered("T" + trader + '\0', Long.MAX_VALUE - lowest);
    }

    /** Its value is one or more versions, the last of which is this one. */
    static byte[] traderVersions(String trader, long last) {
        return numbered("v" + trader + '\0', last);
    }

    /** Says that a correction has taken this version's place. */
    static byte[] superseded(long version) {
        return numbered("x", version);
    }

    static byte[] holding(String trader, String contract) {
        return ("h" + trader + '\0' + contract).getBytes(UTF_8);
    }

    /** Reads the trader and the contract back from a {@link #holding} key, or from the key just above it. */
    static void holder(byte[] key, BiConsumer<String, String> visitor) {
        String[] names = new String(key, 1, key.length - 1, UTF_8).split("\0", -1);
        visitor.accept(names[0], names[1]);
    }

    /** Higher blocks sort first. A block has a row for each write that added to it, under the newest version of that write. */
    static byte[] sieve(long block, long version) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(numbered("F", Long.MAX_VALUE - block))
                .putLong(version)
                .array();
    }

    static long blockInSieve(byte[] key) {
        return Long.MAX_VALUE - ByteBuffer.wrap(key).getLong(1);
    }

    static byte[] stretch(long lastVersion) {
        return numbered("E", lastVersion);
    }

    /** One of the rows of the {@link SummedRun} that ends with this version. */
    static byte[] sums(char part, long lastVersion) {
        return numbered("Q" + part, lastVersion);
    }

    static byte[] tradeTime(long block) {
        return numbered("w", block);
    }

    /** The number with which a key or a value ends. */
    static long numberIn(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES);
    }

    /** The lowest key above this one. */
    static byte[] above(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    private static byte[] numbered(String prefix, long number) {
        byte[] start = prefix.getBytes(UTF_8);
        return ByteBuffer.allocate(start.length + Long.BYTES)
                .put(start)
                .putLong(number)
                .array();
    }
}
