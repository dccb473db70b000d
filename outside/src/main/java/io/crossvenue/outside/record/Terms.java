package io.crossvenue.outside.record;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a submit. A {@code clientOrderId} is unique in the whole run, so it names an order in the record. */
public record Terms(
        String clientOrderId,
        String contract,
        String side,
        String outcome,
        long size,
        BigDecimal limit,
        String timeInForce,
        @Nullable String expireAt,
        @Nullable String enterBy,
        @Nullable List<String> venues,
        @Nullable Boolean postOnly,
        @Nullable String lease) {
    /** The length of every lease in a run. */
    public static final int LEASE_MS = 2_000;

    public Terms withSize(long other) {
        return new Terms(
                clientOrderId,
                contract,
                side,
                outcome,
                other,
                limit,
                timeInForce,
                expireAt,
                enterBy,
                venues,
                postOnly,
                lease);
    }

    public Terms under(String name) {
        return new Terms(
                clientOrderId,
                contract,
                side,
                outcome,
                size,
                limit,
                timeInForce,
                expireAt,
                enterBy,
                venues,
                postOnly,
                name);
    }

    public boolean buys() {
        return side.equals("buy");
    }

    /** Venues trade YES, so buying NO is selling there. */
    public String venueSide() {
        return buys() == outcome.equals("yes") ? "buy" : "sell";
    }

    /** Turns a price of YES into a price of this order's outcome. */
    public BigDecimal ownPrice(BigDecimal venuePrice) {
        return outcome.equals("yes") ? venuePrice : BigDecimal.ONE.subtract(venuePrice);
    }
}
