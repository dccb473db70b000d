package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Listing;
import java.util.List;

/**
 * The prices of YES that the limit on distance last measured from, for a leader that has never seen one. It is stored.
 *
 * @param toBuy for an order that buys YES or sells NO
 * @param shownBy the {@link Listing#mark} of each listing that had shown a price
 */
public record LastMarket(String contract, int toBuy, int toSell, List<Long> shownBy) {}
