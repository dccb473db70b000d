package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;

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
    public static final long AMOUNT_MICROS_MIN = 10_000;
    public static final long AMOUNT_MICROS_MAX = Sizes.valueMicros(Dollars.ONE, Terms.SIZE_MAX);
    public static final long SLICE_MILLIS_MIN = 1_000;
    public static final long SLICE_MILLIS_MAX = 1_000_000_000;

    /** Whether the order may trade only the size that has been {@link Released}. */
    public boolean needsRelease() {
        return sliceMillis != 0 || stopPrice != 0;
    }

    /** Whether it is an iceberg, a sliced order or a stop. */
    public boolean worked() {
        return displaySize != 0 || needsRelease();
    }

    public ExtraTerms withAmount(long micros) {
        Refusal.require(
                micros >= AMOUNT_MICROS_MIN && micros <= AMOUNT_MICROS_MAX,
                "amount must be from 0.01 to " + AMOUNT_MICROS_MAX / 1_000_000 + " dollars");
        return new ExtraTerms(micros, displaySize, sliceMillis, stopPrice);
    }

    public ExtraTerms withDisplaySize(long size) {
        Refusal.require(
                size >= 1 && size <= Terms.SIZE_MAX, "displaySize must be from 0.01 to " + Sizes.text(Terms.SIZE_MAX));
        return new ExtraTerms(amountMicros, size, sliceMillis, stopPrice);
    }

    public ExtraTerms withSliceMillis(long millis) {
        Refusal.require(
                millis >= SLICE_MILLIS_MIN && millis <= SLICE_MILLIS_MAX,
                "sliceMs must be from " + SLICE_MILLIS_MIN + " to " + SLICE_MILLIS_MAX);
        return new ExtraTerms(amountMicros, displaySize, millis, stopPrice);
    }

    public ExtraTerms withStopPrice(int price) {
        Refusal.require(price > 0 && price < Dollars.ONE, "stopPrice must be above 0 and below 1");
        return new ExtraTerms(amountMicros, displaySize, sliceMillis, price);
    }

    void check(TimeInForce timeInForce) {
        Refusal.require(displaySize == 0 || timeInForce != TimeInForce.IOC, "displaySize is only for gtd and gtc");
        Refusal.require(stopPrice == 0 || timeInForce != TimeInForce.IOC, "stopPrice is only for gtd and gtc");
        Refusal.require(sliceMillis == 0 || timeInForce == TimeInForce.GTD, "sliceMs is only for gtd");
    }
}
