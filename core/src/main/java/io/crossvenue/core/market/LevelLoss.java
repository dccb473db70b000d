package io.crossvenue.core.market;

/**
 * What the desk's children at one price would lose by stepping aside, as it was worked out at one moment.
 *
 * @param possible false if one of them cannot step aside
 * @param micros the loss, without the cost of their messages
 * @param arrived how many may be on the venue's book
 * @param returning how many would have to be cancelled and sent again
 * @param shown the size that the feed then showed at the price
 */
public record LevelLoss(boolean possible, long micros, int arrived, int returning, long shown, long atNs) {}
