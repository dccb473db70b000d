package io.crossvenue.core.plan;

import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Saving;
import io.crossvenue.core.order.Stop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an order would take at once.
 *
 * @param legs one for each venue, cheapest first
 * @param restingPrice at which a post-only order would rest; 0 if it would not, and for any other order
 * @param shortfall why no more would fill; null if all would
 */
public record Quote(
        List<Leg> legs,
        Arrival arrival,
        Saving saving,
        long paidForSpeedMicros,
        int restingPrice,
        @Nullable Stop shortfall) {
    /**
     * One child. Its fees assume one fill at each level.
     *
     * @param price the worst level that it reaches
     * @param grossMicros price times size, summed over its levels
     * @param surplusMicros what it saves against the limit, net of fees
     */
    public record Leg(String venue, int price, long size, long grossMicros, long feeMicros, long surplusMicros) {}
}
