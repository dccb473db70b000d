package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import io.crossvenue.fix.Tag;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An order's optional terms as a message states them. Each is null if it was left out. */
public record Instructions(
        @Nullable String account,
        @Nullable String execInst,
        @Nullable String destinations,
        @Nullable Long workForMillis,
        @Nullable BigDecimal payForSpeed,
        @Nullable Long enterByMicros,
        @Nullable BigDecimal maxFloor,
        @Nullable Long sliceMillis,
        @Nullable BigDecimal stopPrice,
        @Nullable String positionEffect) {

    /** ExecInst's "participate, do not initiate". */
    public static final String POST_ONLY = "6";

    public static final String CLOSE = "C";

    static Instructions read(Inbound message) {
        return new Instructions(
                message.account(),
                message.optionalText(Tag.EXEC_INST),
                message.optionalText(Tag.EX_DESTINATION),
                message.has(Tag.WORK_FOR_MS) ? message.number(Tag.WORK_FOR_MS) : null,
                message.has(Tag.PAY_FOR_SPEED) ? message.decimal(Tag.PAY_FOR_SPEED) : null,
                message.has(Tag.VALID_UNTIL_TIME) ? message.micros(Tag.VALID_UNTIL_TIME) : null,
                message.has(Tag.MAX_FLOOR) ? message.decimal(Tag.MAX_FLOOR) : null,
                message.has(Tag.SLICE_MS) ? message.number(Tag.SLICE_MS) : null,
                message.has(Tag.STOP_PX) ? message.decimal(Tag.STOP_PX) : null,
                message.optionalText(Tag.POSITION_EFFECT));
    }

    /** These options with what is stated in place of theirs, or a {@link Refusal}. */
    OrderOptions over(OrderOptions others) {
        OrderOptions options = others;
        if (account != null) {
            options = options.withAccount(account);
        }
        if (execInst != null) {
            Refusal.require(execInst.equals(POST_ONLY), "ExecInst(18) is not supported, except for 6 (post only)");
            options = options.withPostOnly(true);
        }
        if (positionEffect != null) {
            options = options.withReduceOnly(positionEffect.equals(CLOSE));
        }
        if (destinations != null) {
            options = options.withVenues(List.of(destinations.strip().split("[ ,]+", -1)));
        }
        if (workForMillis != null) {
            Refusal.require(
                    workForMillis >= 0 && workForMillis <= OrderOptions.WORK_FOR_MILLIS_MAX,
                    "WorkForMs(" + Tag.WORK_FOR_MS + ") must be from 0 to " + OrderOptions.WORK_FOR_MILLIS_MAX);
            options = options.withWorkForMillis(workForMillis.intValue());
        }
        if (payForSpeed != null) {
            options = options.withPayForSpeed(Dollars.limit("PayForSpeed(" + Tag.PAY_FOR_SPEED + ")", payForSpeed));
        }
        if (maxFloor != null) {
            options = options.with(
                    options.extra().withDisplaySize(Sizes.parse("MaxFloor(111)", maxFloor, 1, Terms.SIZE_MAX)));
        }
        if (sliceMillis != null) {
            options = options.with(options.extra().withSliceMillis(sliceMillis));
        }
        if (stopPrice != null) {
            options = options.with(options.extra().withStopPrice(Dollars.limit("StopPx(99)", stopPrice)));
        }
        if (enterByMicros != null) {
            Refusal.require(enterByMicros > 0, "ValidUntilTime(62) must be after 1970");
            options = options.withEnterByMicros(enterByMicros);
        }
        return options;
    }
}
