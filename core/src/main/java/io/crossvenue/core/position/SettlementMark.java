package io.crossvenue.core.position;

/**
 * A place in a shard's settlements. It is stored. A shard that is restored from a backup makes its lost rows again, and perhaps
 * other ones, so the number alone would not tell a reader whether to go on.
 *
 * @param number of the row before it
 * @param hash of all the rows before it; never negative
 */
public record SettlementMark(long number, long hash) {
    public static final SettlementMark START = new SettlementMark(0, 0);

    SettlementMark after(Settlement row) {
        long next = mix(
                mix(mix(hash, row.holder().hashCode()), row.contract().hashCode()),
                row.venue().hashCode());
        return new SettlementMark(row.number(), mix(mix(next, row.size()), row.payout()) >>> 1);
    }

    private static long mix(long hash, long part) {
        return Long.rotateLeft((hash ^ part) * 0x9E3779B97F4A7C15L, 29);
    }
}
