package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;

/**
 * What a trader held of a contract, and what that had cost before fees. Both are negative for a short position. It is stored.
 *
 * @param doubtMicros how far off the cost may be; 0 if it is known
 * @param trades how many the position had booked, on all venues, and so the number of the next
 */
public record Basis(@Hundredths long size, long micros, long doubtMicros, long trades) {}
