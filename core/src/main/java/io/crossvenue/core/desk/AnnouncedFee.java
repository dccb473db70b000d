package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeSchedule;

/** A schedule that a venue charges from this time until the next one starts. */
public record AnnouncedFee(FeeSchedule fee, long fromMicros) {}
