package io.crossvenue.outside.record;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a submit. A {@code clientOrderId} is unique in the whole run, so it names an order in the record. */
public record Terms(
        String clientOrderId,
        String contract,
        String side,
        String outcome,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long size,
        BigDecimal limit,
        String timeInForce,
        @Nullable String expireAt,
        @Nullable String enterBy,
        @Nullable List<String> venues,
        @Nullable Boolean postOnly,
        @Nullable String lease,
        @Nullable String account,
        @Nullable BigDecimal amount,
        @Nullable Boolean reduceOnly,
        @Nullable Long displaySize,
        @Nullable Long sliceMs,
        @Nullable BigDecimal stopPrice) {
    /** The length of every lease in a run. */
    public static final int LEASE_MS = 2_000;

    /** With none of the terms after {@code lease}. */
    public Terms(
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
        this(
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
                lease,
                null,
                null,
                null,
                null,
                null,
                null);
    }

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
                lease,
                account,
                null,
                reduceOnly,
                displaySize,
                sliceMs,
                stopPrice);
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
                name,
                account,
                amount,
                reduceOnly,
                displaySize,
                sliceMs,
                stopPrice);
    }

    public Terms forCustomer(String name) {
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
                lease,
                name,
                amount,
                reduceOnly,
                displaySize,
                sliceMs,
                stopPrice);
    }

    public Terms spending(BigDecimal dollars) {
        return new Terms(
                clientOrderId,
                contract,
                side,
                outcome,
                0,
                limit,
                timeInForce,
                expireAt,
                enterBy,
                venues,
                postOnly,
                lease,
                account,
                dollars,
                reduceOnly,
                displaySize,
                sliceMs,
                stopPrice);
    }

    public Terms closing() {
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
                lease,
                account,
                amount,
                true,
                displaySize,
                sliceMs,
                stopPrice);
    }

    public Terms worked(@Nullable Long display, @Nullable Long slice, @Nullable BigDecimal stop) {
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
                lease,
                account,
                amount,
                reduceOnly,
                display,
                slice,
                stop);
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
