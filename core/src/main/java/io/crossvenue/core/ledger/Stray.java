package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Terms;

/**
 * A child that has ended in our books, but not by its venue's word: an operator settled it, or the venue has since
 * contradicted its end. Every leader cancels it and asks about it, even once its order has been archived.
 *
 * @param alerted operators have been told that its venue disagrees
 */
public record Stray(Child child, Terms terms, long sinceMicros, boolean alerted) {}
