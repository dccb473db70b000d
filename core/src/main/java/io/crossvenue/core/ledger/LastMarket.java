package io.crossvenue.core.ledger;

/**
 * The prices of YES that the limit on distance last measured from, for a leader that has never seen one. It is stored.
 *
 * @param toBuy for an order that buys YES or sells NO
 */
public record LastMarket(String contract, int toBuy, int toSell) {}
