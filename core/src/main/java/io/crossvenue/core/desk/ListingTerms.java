package io.crossvenue.core.desk;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Sizes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one contract on one venue, as an operator has set them or the venue has published them.
 *
 * @param tick in ten-thousandths of a dollar; 0 if not given
 * @param minSize the least size that the venue rests, in hundredths of a contract; 0 if not given
 * @param fee a whole schedule, as venues publish it and earlier releases stored it; null if not given
 * @param feeParts where the listing's fee differs from its venue's; it includes {@code fee}
 * @param sizeStep in hundredths of a contract; 0 if not given
 */
public record ListingTerms(
        int tick,
        @Hundredths long minSize,
        @Nullable FeeSchedule fee,
        FeeParts feeParts,
        @Hundredths long sizeStep) {
    public static final ListingTerms NONE = new ListingTerms(0, 0, null);

    public ListingTerms {
        feeParts = Objects.requireNonNullElseGet(feeParts, () -> partsOf(fee));
    }

    public ListingTerms(int tick, long minSize, @Nullable FeeSchedule fee) {
        this(tick, minSize, fee, partsOf(fee), 0);
    }

    /** As an operator sets them. */
    public static ListingTerms of(int tick, long minSize, FeeParts feeParts) {
        return new ListingTerms(tick, minSize, null, feeParts, 0);
    }

    public ListingTerms withSizeStep(long step) {
        return new ListingTerms(tick, minSize, fee, feeParts, step);
    }

    /** Throws a {@code Refusal} unless it is valid as input. Stored data is never checked. */
    public ListingTerms checked() {
        feeParts.checked();
        if (sizeStep != 0) {
            Sizes.checkStep(sizeStep);
        }
        return this;
    }

    /** Every child's size and every fill's is a multiple of this. */
    public long sizeStepAt(VenueTerms venue) {
        return sizeStep != 0 ? sizeStep : venue.sizeStep();
    }

    /** What the desk expects the listing to charge at this time. */
    public FeeSchedule feeAt(VenueTerms venue, long wallMicros) {
        return feeParts.over(venue.feeAt(wallMicros));
    }

    private static FeeParts partsOf(@Nullable FeeSchedule fee) {
        return fee == null ? FeeParts.NONE : FeeParts.all(fee);
    }
}
