package io.crossvenue.core.position;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A run of a shard's settlements, as bytes. It is stored.
 *
 * @param start the place before its first row
 * @param fullAtMicros when the leader found it full; 0 until then
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
public record SettlementPage(SettlementMark start, int count, long fullAtMicros, byte[] bytes) {
    static void write(ByteWriter out, Settlement row) {
        out.text(row.holder())
                .text(row.contract())
                .text(row.venue())
                .signedSize(row.size())
                .number(row.payout());
    }

    /** The number of its last row. */
    long end() {
        return start.number() + count;
    }

    public List<Settlement> rows() {
        ByteReader in = new ByteReader(bytes);
        List<Settlement> rows = new ArrayList<>(count);
        for (long number = start.number() + 1; number <= end(); number++) {
            rows.add(new Settlement(number, in.text(), in.text(), in.text(), in.signedSize(), in.intNumber()));
        }
        return rows;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SettlementPage that
                && start.equals(that.start)
                && count == that.count
                && fullAtMicros == that.fullAtMicros
                && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return start.hashCode();
    }
}
