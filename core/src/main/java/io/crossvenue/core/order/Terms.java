package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.Objects;

/**
 * What a trader asks for.
 *
 * @param size in hundredths of a contract, as is every size in an order
 * @param limit net of fees, as a price of {@code outcome}
 * @param expireAtMicros 0 unless the order is {@code GTD}
 */
public record Terms(
        Side side,
        Outcome outcome,
        @Hundredths long size,
        int limit,
        TimeInForce timeInForce,
        long expireAtMicros,
        OrderOptions options) {
    public static final long SIZE_MAX = 10_000_000 * Sizes.ONE;

    public Terms {
        options = Objects.requireNonNullElse(options, OrderOptions.NONE); // Format version 1 has none.
    }

    public Terms(Side side, Outcome outcome, long size, int limit, TimeInForce timeInForce, long expireAtMicros) {
        this(side, outcome, size, limit, timeInForce, expireAtMicros, OrderOptions.NONE);
    }

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public Terms checked() {
        options.check(timeInForce);
        checkLimit(side, limit);
        if (inDollars()) {
            Refusal.require(side == Side.BUY && immediate(), "amount is only for an ioc buy");
            Refusal.require(!options.reduceOnly(), "amount cannot go with reduceOnly; give a close its size");
            Refusal.require(
                    size <= SIZE_MAX, "amount would buy over " + Sizes.text(SIZE_MAX) + " contracts at this limit");
        }
        checkSize(size);
        Refusal.require(timeInForce != TimeInForce.GTD || expireAtMicros != 0, "expireAt is required for gtd");
        Refusal.require(timeInForce == TimeInForce.GTD || expireAtMicros == 0, "expireAt is only for gtd");
        return this;
    }

    static void checkSize(long size) {
        if (size < 1 || size > SIZE_MAX) {
            throw new Refusal(Refusal.Kind.INVALID, "size must be from 0.01 to " + Sizes.text(SIZE_MAX));
        }
    }

    /** A buy may offer 1 and a sell may ask 0, so that the last tick can be reached where its fee rounds up. */
    private static void checkLimit(Side side, int limit) {
        if (side == Side.BUY) {
            Refusal.require(limit > 0 && limit <= Dollars.ONE, "limit must be above 0 and at most 1 for a buy");
        } else {
            Refusal.require(limit >= 0 && limit < Dollars.ONE, "limit must be at least 0 and below 1 for a sell");
        }
    }

    /** These terms as an order in dollars. Its size begins as what the amount buys at the limit. */
    public Terms withAmount(long micros) {
        return with(sizeAtLimit(micros), limit)
                .with(options.with(options.extra().withAmount(micros)));
    }

    /** The whole contracts that so much money buys at the limit, or else the least size. */
    public long sizeAtLimit(long micros) {
        return Math.max(1, Sizes.roundDown(micros / Math.max(1, limit), Sizes.ONE));
    }

    /** The most that it may spend, or 0. */
    public long amountMicros() {
        return options.extra().amountMicros();
    }

    /** Whether it has an amount in place of a size. */
    public boolean inDollars() {
        return amountMicros() != 0;
    }

    public Side yesSide() {
        return outcome.side(side, Outcome.YES);
    }

    public int yesLimit() {
        return outcome.price(limit, Outcome.YES);
    }

    public boolean immediate() {
        return timeInForce == TimeInForce.IOC;
    }

    /** Whether it asks to close one venue's part of a position, even where opposite parts make the net position smaller. */
    public boolean closesOnePart() {
        return options.reduceOnly() && immediate() && options.venues().size() == 1;
    }

    public boolean expiredAt(long wallMicros) {
        return expireAtMicros != 0 && wallMicros >= expireAtMicros;
    }

    public Terms with(long newSize, int newLimit) {
        return new Terms(side, outcome, newSize, newLimit, timeInForce, expireAtMicros, options);
    }

    public Terms with(OrderOptions newOptions) {
        return new Terms(side, outcome, size, limit, timeInForce, expireAtMicros, newOptions);
    }

    /** Whether a submit with the other terms is a repeat of one with these, by whichever interface each came. */
    public boolean sameAs(Terms other) {
        // Over FIX the lease is the session's, and a repeat may come in a session that has another.
        boolean overFix = options.fix() != null || other.options.fix() != null;
        return with(options.apartFromSession()).equals(other.with(other.options.apartFromSession()))
                && (overFix || options.lease().equals(other.options.lease()));
    }

    /** What a trade at a price of this outcome saves against the limit, net of its fee. Below 0 breaks the limit. */
    public long surplusMicros(int price, long tradeSize, long feeMicros) {
        return Sizes.valueMicros(side.cost(limit - price), tradeSize) - feeMicros;
    }

    /** Whether these ask for more size than those, or allow a worse price. */
    public boolean widerThan(Terms earlier) {
        return size > earlier.size || side.cost(limit - earlier.limit) > 0;
    }
}
