package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;

/**
 * Size at one price on one venue.
 *
 * @param netMicros the price with the unrounded taker fee, in millionths of a dollar
 */
public record Level(
        String venue, int price, long netMicros, @Hundredths long size) {}
