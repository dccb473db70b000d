package io.crossvenue.core.desk;

import org.jspecify.annotations.Nullable;

/**
 * The name of a contract that has left the desk. It stays taken while the contract's orders are kept. It is stored.
 *
 * @param atMicros 0 until the desk has saved it
 * @param results what it paid, by which a late bust is valued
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

    Retired onShardOf(@Nullable Contract listed) {
        return listed == null || listed.shard() == null
                ? this
                : new Retired(contract, atMicros, results, listed.shard());
    }
}
