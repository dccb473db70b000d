package io.crossvenue.core.money;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a fee schedule that an operator has mentioned. It is stored like a {@link FeeSchedule}, which earlier
 * releases stored in its place.
 *
 * @param roundToMicros null, like the others, if it was not mentioned
 */
public record FeeParts(
        @Nullable FeeRates taker,
        @Nullable FeeRates maker,
        @Nullable Long roundToMicros,
        @Nullable Rounding rounding) {
    public static final FeeParts NONE = new FeeParts(null, null, null, null);

    private static final FeeSchedule FREE = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 1, Rounding.UP);

    public static FeeParts all(FeeSchedule fee) {
        return new FeeParts(fee.taker(), fee.maker(), fee.roundToMicros(), fee.rounding());
    }

    /** Throws a {@code Refusal} unless it is valid as input. Stored data is never checked. */
    public FeeParts checked() {
        over(FREE).checked();
        return this;
    }

    /** The schedule with these parts in place of its own. */
    public FeeSchedule over(FeeSchedule rest) {
        return equals(NONE)
                ? rest
                : new FeeSchedule(
                        Objects.requireNonNullElse(taker, rest.taker()),
                        Objects.requireNonNullElse(maker, rest.maker()),
                        Objects.requireNonNullElse(roundToMicros, rest.roundToMicros()),
                        Objects.requireNonNullElse(rounding, rest.rounding()));
    }

    /** What two edits have said together. */
    public FeeParts then(FeeParts later) {
        return new FeeParts(
                later.taker != null ? later.taker : taker,
                later.maker != null ? later.maker : maker,
                later.roundToMicros != null ? later.roundToMicros : roundToMicros,
                later.rounding != null ? later.rounding : rounding);
    }
}
