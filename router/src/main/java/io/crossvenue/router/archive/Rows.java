package io.crossvenue.router.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossvenue.core.order.OrderKey;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The keys of the store's rows. Numbers are big-endian, and each name ends in a zero byte, which no name holds. */
final class Rows {
    static final byte[] FORMAT = {'f'};
    static final byte[] LANDMARK = {'l'};
    static final byte[] MARKS = {'m'};
    static final byte[] TIMED_AFTER = {'s'};
    static final byte[] HOLDINGS_START = {'h'};
    static final byte[] HOLDINGS_END = {'h' + 1};

    private Rows() {}

    /** The key of an order's own row, and the value of every row that points to it. */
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

    /** Higher numbers sort first. */
    static byte[] byTraderAndNumber(String trader, long number) {
        return numbered("t" + trader + '\0', Long.MAX_VALUE - number);
    }

    static byte[] byTraderAndVersion(String trader, long version) {
        return numbered("v" + trader + '\0', version);
    }

    static byte[] holding(String trader, String contract) {
        return ("h" + trader + '\0' + contract).getBytes(UTF_8);
    }

    static byte[] tradeTime(long block) {
        return numbered("w", block);
    }

    /** The number with which a key ends. */
    static long numberIn(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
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
