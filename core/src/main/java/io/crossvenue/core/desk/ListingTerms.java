package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeSchedule;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one contract on one venue, as an operator has set them or the venue has published them.
 *
 * @param tick in ten-thousandths of a dollar; 0 if not given
 * @param minSize the least size that the venue rests; 0 if not given
 * @param fee null if not given
 */
public record ListingTerms(int tick, long minSize, @Nullable FeeSchedule fee) {
    public static final ListingTerms NONE = new ListingTerms(0, 0, null);
}
