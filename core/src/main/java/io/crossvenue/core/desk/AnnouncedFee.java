package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeParts;

/** What changes in a venue's schedule at this time. */
public record AnnouncedFee(FeeParts fee, long fromMicros) {}
