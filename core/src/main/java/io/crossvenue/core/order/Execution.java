package io.crossvenue.core.order;

/**
 * A fill as a venue, or an operator, reports it.
 *
 * @param price of the parent's outcome
 */
public record Execution(String execId, int price, long size, long feeMicros) {}
