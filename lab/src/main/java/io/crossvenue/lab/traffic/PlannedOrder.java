package io.crossvenue.lab.traffic;

import io.crossvenue.core.order.Terms;

/**
 * An order that a scenario will send, with all that its trader will do about it. Times are since the epoch.
 *
 * @param cancelAtMicros 0 if it is never cancelled
 * @param readAtMicros when it is looked up on some router; 0 if never
 * @param repeated whether it is also sent to a second router at once
 * @param timed false in the warm-up
 * @param burst whether it belongs to a burst
 */
public record PlannedOrder(
        long dueMicros,
        int trader,
        String contract,
        String clientOrderId,
        Terms terms,
        long cancelAtMicros,
        long readAtMicros,
        boolean repeated,
        boolean timed,
        boolean burst) {}
