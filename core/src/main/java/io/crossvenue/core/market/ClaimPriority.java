package io.crossvenue.core.market;

/**
 * An order's place among those that want the same size. It waits for the outcome of other orders' earlier claims, and
 * of their further tries. It waits for no other, so a stream of new orders cannot keep it waiting.
 *
 * @param retry it is a child's, sent after one that failed. A child waits for nobody, so no two orders wait for each other.
 */
public record ClaimPriority(long order, long number, boolean retry) {
    boolean follows(ClaimPriority other) {
        return order != other.order && (number > other.number || other.retry);
    }
}
