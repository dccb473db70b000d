package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.StorableText;
import io.crossvenue.core.money.Sizes;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A fill as a venue, or an operator, reports it.
 *
 * @param price of the parent's outcome
 * @param venueAtMicros when it traded, on the venue's clock; 0 if that is not known
 * @param restatement if given, the fill has been busted, or these are its new price and fee
 */
public record Execution(
        String execId,
        int price,
        @Hundredths long size,
        long feeMicros,
        long venueAtMicros,
        LiquidityFlag liquidity,
        @Nullable Restatement restatement) {

    /** For each contract, as a fee or a rebate. It is far above any overcharge, and keeps an order's totals within a long. */
    public static final long FEE_MAX_MICROS = 1_000 * 1_000_000L;

    public Execution {
        execId = StorableText.of(execId);
        liquidity = Objects.requireNonNullElse(liquidity, LiquidityFlag.UNKNOWN);
    }

    public Execution(String execId, int price, long size, long feeMicros) {
        this(execId, price, size, feeMicros, 0, LiquidityFlag.UNKNOWN, null);
    }

    /** Whether it is a new price or fee. */
    public boolean reprices() {
        return restatement != null && !restatement.bust();
    }

    public boolean feePossible() {
        long most = Sizes.totalMicros(FEE_MAX_MICROS, Math.max(0, Math.min(size, Terms.SIZE_MAX)));
        return feeMicros >= -most && feeMicros <= most;
    }

    /** The fill that a bust or a new price tells of. */
    public Execution plain() {
        return new Execution(execId, price, size, feeMicros, venueAtMicros, liquidity, null);
    }

    /** With each of its dates, the fill's and the correction's, passed through the function. */
    public Execution withDates(LongUnaryOperator date) {
        Restatement word = restatement == null
                ? null
                : new Restatement(restatement.id(), restatement.bust(), date.applyAsLong(restatement.venueAtMicros()));
        return new Execution(execId, price, size, feeMicros, date.applyAsLong(venueAtMicros), liquidity, word);
    }

    public Execution withPrice(int other) {
        return new Execution(execId, other, size, feeMicros, venueAtMicros, liquidity, restatement);
    }
}
