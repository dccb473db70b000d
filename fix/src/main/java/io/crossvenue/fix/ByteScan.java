package io.crossvenue.fix;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The two passes that every message needs over all its bytes, eight bytes at a time. */
final class ByteScan {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
    private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;

    private ByteScan() {}

    static int checkSum(byte[] bytes, int start, int end) {
        // Four sums in 16 bits each, of which only the low bytes matter.
        long sums = 0;
        int at = start;
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            long word = (long) WORDS.get(bytes, at);
            sums = (sums + (word & EVEN_BYTES) + ((word >>> 8) & EVEN_BYTES)) & EVEN_BYTES;
        }
        long sum = sums + (sums >>> 16) + (sums >>> 32) + (sums >>> 48);
        for (; at < end; at++) {
            sum += bytes[at];
        }
        return (int) (sum & 0xFF);
    }

    /** The position of the first delimiter from there on. There must be one. */
    static int delimiter(byte[] bytes, int from) {
        int at = from;
        for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
            long zeroed = (long) WORDS.get(bytes, at) ^ (ONES * FixParser.SOH);
            long zeros = (zeroed - ONES) & ~zeroed & HIGH_BITS;
            if (zeros != 0) {
                return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
        while (bytes[at] != FixParser.SOH) {
            at++;
        }
        return at;
    }
}
