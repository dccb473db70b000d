package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;

/**
 * The terms that few orders have. Each is 0 if it was not given. It is stored, so components are only ever added, at the end.
 *
 * @param amountMicros the most that an immediate buy may spend, with fees
 * @param displaySize the most that rests at the venues at one time
 * @param sliceMillis the time between the slices in which its size is released
 * @param stopPrice nothing is released until the market has reached this price of its outcome, before fees
 */
public record ExtraTerms(long amountMicros, @Hundredths long displaySize, long sliceMillis, int stopPrice) {
    public static final ExtraTerms NONE = new ExtraTerms(0, 0, 0, 0);

    /** Whether the order may trade only the size that has been {@link Released}. */
    public boolean needsRelease() {
        return sliceMillis != 0 || stopPrice != 0;
    }
}
