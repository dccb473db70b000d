package io.crossvenue.core.desk;

import org.jspecify.annotations.Nullable;

/**
 * The name of a contract that has left the desk. It stays taken while the contract's orders are kept. It is stored.
 *
 * @param atMicros 0 until the desk has saved it
 * @param results what it pays, by which a late bust is valued too. An operator can still correct them.
 * @param shard its {@link Contract#shard}
 */
public record Retired(
        String contract,
        long atMicros,
        Resolution results,
        @Nullable Integer shard) {
    public Retired(String contract, long atMicros) {
        this(contract, atMicros, Resolution.NONE, null);
    }

    Retired with(Resolution corrected) {
        return new Retired(contract, atMicros, corrected, shard);
    }

    /** Without the corrections of its results that came after this time. */
    Retired correctedThrough(long micros) {
        long last = Math.max(micros, atMicros);
        return results.lastMicros() <= last ? this : with(results.through(last));
    }

    /** Whether both are one retirement, whatever has been corrected since. */
    boolean isSameAs(@Nullable Retired other) {
        return other != null && equals(atMicros == 0 ? other : other.with(results));
    }

    Retired onShardOf(@Nullable Contract listed) {
        return listed == null || listed.shard() == null
                ? this
                : new Retired(contract, atMicros, results, listed.shard());
    }
}
