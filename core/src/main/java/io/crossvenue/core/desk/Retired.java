package io.crossvenue.core.desk;

/**
 * The name of a contract that has left the desk. It stays taken while the contract's orders are kept. It is stored.
 *
 * @param atMicros 0 until the desk has saved it
 * @param results what it paid, by which a late bust is valued
 */
public record Retired(String contract, long atMicros, Resolution results) {
    public Retired(String contract, long atMicros) {
        this(contract, atMicros, Resolution.NONE);
    }
}
