package io.crossvenue.core.position;

import java.util.Arrays;
import java.util.List;

/** The rows that were read or written last, with their positions and hashes, since an order's fills soon follow it. */
final class DecodedRows {
    /** Every collection copies them all, at over a dozen objects each. Four times as many would spare only a sixth of the decoding. */
    private static final int SLOTS = 256;

    private final byte[][] rows = new byte[SLOTS][];
    private final TraderPosition[] positions = new TraderPosition[SLOTS];
    private final int[] hashes = new int[SLOTS];

    static int slotOf(String trader, String contract) {
        return (trader.hashCode() + 613 * contract.hashCode()) & (SLOTS - 1);
    }

    TraderPosition read(int slot, byte[] row, List<String> venues) {
        if (row != rows[slot]) {
            put(slot, row, PositionFormat.read(row, venues));
        }
        return positions[slot];
    }

    void put(int slot, byte[] row, TraderPosition position) {
        rows[slot] = row;
        positions[slot] = position;
        hashes[slot] = hashOf(row);
    }

    int hash(int slot, byte[] row) {
        return row == rows[slot] ? hashes[slot] : hashOf(row);
    }

    /** The same as {@link Arrays#hashCode(byte[])}, but four bytes at a time. */
    static int hashOf(byte[] row) {
        int sum = 1;
        int at = 0;
        for (; at + 3 < row.length; at += 4) {
            sum = 923_521 * sum + (29_791 * row[at] + 961 * row[at + 1] + 31 * row[at + 2] + row[at + 3]);
        }
        for (; at < row.length; at++) {
            sum = 31 * sum + row[at];
        }
        return sum;
    }
}
