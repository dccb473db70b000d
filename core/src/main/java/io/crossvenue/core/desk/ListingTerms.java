package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeSchedule;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one contract on one venue, as an operator has set them or the venue has published them.
 *
 * @param tick in ten-thousandths of a dollar; 0 if not given
 * @param minSize the least size that the venue rests; 0 if not given
 * @param fee a whole schedule, as venues publish it and earlier releases stored it; null if not given
 * @param feeParts where the listing's fee differs from its venue's; it includes {@code fee}
 */
public record ListingTerms(int tick, long minSize, @Nullable FeeSchedule fee, FeeParts feeParts) {
    public static final ListingTerms NONE = new ListingTerms(0, 0, null);

    public ListingTerms {
        feeParts = Objects.requireNonNullElseGet(feeParts, () -> partsOf(fee));
    }

    public ListingTerms(int tick, long minSize, @Nullable FeeSchedule fee) {
        this(tick, minSize, fee, partsOf(fee));
    }

    /** As an operator sets them. */
    public static ListingTerms of(int tick, long minSize, FeeParts feeParts) {
        return new ListingTerms(tick, minSize, null, feeParts);
    }

    /** What the desk expects the listing to charge at this time. */
    public FeeSchedule feeAt(VenueTerms venue, long wallMicros) {
        return feeParts.over(venue.feeAt(wallMicros));
    }

    private static FeeParts partsOf(@Nullable FeeSchedule fee) {
        return fee == null ? FeeParts.NONE : FeeParts.all(fee);
    }
}
