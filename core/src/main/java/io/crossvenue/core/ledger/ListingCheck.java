package io.crossvenue.core.ledger;

import java.util.List;

/**
 * What leaders found when they compared a contract's listings. It is stored, and names each listing by its
 * {@link io.crossvenue.core.order.Listing#mark}.
 *
 * @param agreed the listings whose prices have been in line with the others'
 * @param crossed the pairs that were far apart, and stayed so
 */
public record ListingCheck(String contract, List<Long> agreed, List<Pair> crossed) {
    /** A listing that is barred unless an operator has confirmed it, and one that it crossed: itself, if it joined a market near 0.50. */
    public record Pair(long doubted, long other) {}
}
