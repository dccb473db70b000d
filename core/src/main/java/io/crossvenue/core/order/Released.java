package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;

/**
 * How much of a stop or a sliced order may trade so far. It is stored, so components are only ever added, at the end.
 *
 * @param atMicros when the size last grew
 * @param triggeredAtMicros when its stop triggered; 0 if it has no stop
 * @param triggerPrice the market's price that triggered it, as the leader saw it
 * @param triggerVersion the order's version that recorded the trigger; 0 if it has no stop
 */
public record Released(
        @Hundredths long size, long atMicros, long triggeredAtMicros, int triggerPrice, long triggerVersion) {}
