package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;

/**
 * What a trader held of a contract on one venue, and what that had cost before fees. Both are negative for a short position.
 * It is stored.
 */
public record Basis(@Hundredths long size, long micros) {}
