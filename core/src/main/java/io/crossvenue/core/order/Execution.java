package io.crossvenue.core.order;

import java.util.Objects;

/**
 * A fill as a venue, or an operator, reports it.
 *
 * @param price of the parent's outcome
 * @param venueAtMicros when it traded, on the venue's clock; 0 if that is not known
 */
public record Execution(
        String execId, int price, long size, long feeMicros, long venueAtMicros, LiquidityFlag liquidity) {

    public Execution {
        liquidity = Objects.requireNonNullElse(liquidity, LiquidityFlag.UNKNOWN);
    }

    public Execution(String execId, int price, long size, long feeMicros) {
        this(execId, price, size, feeMicros, 0, LiquidityFlag.UNKNOWN);
    }

    public Execution withPrice(int other) {
        return new Execution(execId, other, size, feeMicros, venueAtMicros, liquidity);
    }
}
