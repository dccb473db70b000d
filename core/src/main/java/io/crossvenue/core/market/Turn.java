package io.crossvenue.core.market;

/**
 * An order's place among those that want the same size. It waits for the outcome of other orders' earlier claims, and
 * never for later ones, so that a stream of new orders cannot keep it waiting.
 */
public record Turn(long order, long number) {
    boolean follows(Turn other) {
        return order != other.order && number > other.number;
    }
}
