package io.crossvenue.core.position;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * A run of a shard's settlements, as bytes. It is stored.
 *
 * @param start the place before its first row
 * @param fullAtMicros when the leader found it full; 0 until then
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
public record SettlementPage(SettlementMark start, int count, long fullAtMicros, byte[] bytes) {
    /** Added to the payout of a row that is restated. */
    private static final int RESTATED = 1 << 20;

    static void write(ByteWriter out, Settlement row) {
        out.text(row.holder())
                .text(row.contract())
                .text(row.venue())
                .signedSize(row.size())
                .number(row.payout() + (row.restated() ? RESTATED : 0));
    }

    /** The number of its last row. */
    long end() {
        return start.number() + count;
    }

    public List<Settlement> rows() {
        ByteReader in = new ByteReader(bytes);
        List<Settlement> rows = new ArrayList<>(count);
        for (long number = start.number() + 1; number <= end(); number++) {
            rows.add(read(in, number));
        }
        return rows;
    }

    /** How many of its rows come before the first that is wanted. That is all of them if none is. */
    int rowsBefore(Predicate<Settlement> wanted) {
        ByteReader in = new ByteReader(bytes);
        int place = 0;
        while (place < count && !wanted.test(read(in, start.number() + place + 1))) {
            place++;
        }
        return place;
    }

    private static Settlement read(ByteReader in, long number) {
        String holder = in.text();
        String contract = in.text();
        String venue = in.text();
        long size = in.signedSize();
        int payout = in.intNumber();
        return new Settlement(number, holder, contract, venue, size, payout % RESTATED, payout >= RESTATED);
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
