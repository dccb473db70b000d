package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.fix.Tag;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An order's terms as a NewOrderSingle or a cancel/replace states them: good FIX, but not yet checked against what we
 * offer.
 *
 * @param timeInForce 0 if not stated
 * @param expireAtMicros 0 if not stated
 * @param unsupported the name of an instruction that we would not obey, if there is one
 */
public record OrderFields(
        String symbol,
        char side,
        char orderType,
        char timeInForce,
        @Nullable String outcome,
        @Nullable BigDecimal size,
        @Nullable BigDecimal amount,
        @Nullable BigDecimal limit,
        long expireAtMicros,
        Instructions instructions,
        @Nullable String unsupported) {

    static OrderFields read(Inbound message) {
        return new OrderFields(
                message.text(Tag.SYMBOL),
                message.oneOf(Tag.SIDE, Codes.SIDES),
                message.oneOf(Tag.ORD_TYPE, Codes.ORDER_TYPES),
                message.has(Tag.TIME_IN_FORCE) ? message.oneOf(Tag.TIME_IN_FORCE, Codes.TIMES_IN_FORCE) : 0,
                message.optionalText(Tag.SECURITY_SUB_TYPE),
                message.has(Tag.ORDER_QTY) ? message.decimal(Tag.ORDER_QTY) : null,
                message.has(Tag.CASH_ORDER_QTY) ? message.decimal(Tag.CASH_ORDER_QTY) : null,
                message.has(Tag.PRICE) ? message.decimal(Tag.PRICE) : null,
                message.has(Tag.EXPIRE_TIME) ? message.micros(Tag.EXPIRE_TIME) : 0,
                Instructions.read(message),
                Unsupported.inOrder(message));
    }

    /** The terms of a new order, or a {@link Refusal}. */
    public Terms terms() {
        checkKind();
        Refusal.require(size != null || amount != null, "OrderQty(38) is required");
        Refusal.require(size == null || amount == null, "give OrderQty(38) or CashOrderQty(152), not both");
        Refusal.require(limit != null, "Price(44) is required");
        Refusal.require(
                (orderType == Codes.STOP_LIMIT) == (instructions.stopPrice() != null),
                "StopPx(99) is required when OrdType(40) is 4, and not allowed otherwise");
        TimeInForce lasting = lasting();
        Refusal.require(
                (lasting == TimeInForce.GTD) == (expireAtMicros != 0),
                "ExpireTime(126) is required when TimeInForce(59) is 6, and not allowed otherwise");
        Terms terms = new Terms(
                buyOrSell(),
                yesOrNo(),
                hundredths(),
                limitPrice(),
                lasting,
                expireAtMicros,
                instructions.over(OrderOptions.NONE));
        return (amount == null ? terms : terms.withAmount(Dollars.micros("CashOrderQty(152)", amount))).checked();
    }

    /** An order that an earlier release took has no account, whatever its message said. */
    public boolean states(Terms terms) {
        try {
            Terms stated = terms();
            String account = stated.options().account();
            boolean unlabelled = terms.options().account().isEmpty() && !account.isEmpty();
            return stated.sameAs(unlabelled ? terms.with(terms.options().withAccount(account)) : terms);
        } catch (Refusal refusal) {
            return false;
        }
    }

    /** The change that this asks of an order, or a {@link Refusal} if it would change more than size and limit. */
    public Amendment amendmentOf(Order order, String id) {
        checkKind();
        Terms terms = order.terms();
        Refusal.require(amount == null, "CashOrderQty(152) is only for a new IOC buy");
        keep("Symbol(55)", symbol.equals(order.key().contract()));
        keep("Side(54)", buyOrSell() == terms.side());
        keep("SecuritySubType(762)", yesOrNo() == terms.outcome());
        keep("TimeInForce(59)", timeInForce == 0 || lasting() == terms.timeInForce());
        keep("ExpireTime(126)", expireAtMicros == 0 || expireAtMicros / 1_000 == terms.expireAtMicros() / 1_000);
        OrderOptions options = terms.options();
        OrderOptions stated = instructions.over(options);
        keep("Account(1)", options.account().isEmpty() || stated.account().equals(options.account()));
        keep("ExecInst(18)", stated.postOnly() == options.postOnly());
        keep("PositionEffect(77)", stated.reduceOnly() == options.reduceOnly());
        keep("ExDestination(100)", stated.venues().equals(options.venues()));
        keep("WorkForMs(" + Tag.WORK_FOR_MS + ")", stated.workForMillis() == options.workForMillis());
        keep("PayForSpeed(" + Tag.PAY_FOR_SPEED + ")", Objects.equals(stated.payForSpeed(), options.payForSpeed()));

        keep("OrdType(40)", orderType == Codes.orderType(terms));
        keep("StopPx(99)", stated.extra().stopPrice() == options.extra().stopPrice());
        keep("MaxFloor(111)", stated.extra().displaySize() == options.extra().displaySize());
        keep(
                "SliceMs(" + Tag.SLICE_MS + ")",
                stated.extra().sliceMillis() == options.extra().sliceMillis());
        // OrderQty is net of busts, and an order's size is not. A repeat may be from before the latest of them.
        Amendment amendment = amendment(id, 0);
        long corrected = 0;
        for (Correction correction : order.corrections()) {
            if (order.amendments().contains(amendment)) {
                break;
            }
            corrected += correction.sizeChange();
            amendment = amendment(id, Math.max(0, -corrected));
        }
        return amendment.checked();
    }

    private Amendment amendment(String id, long busted) {
        return new Amendment(id, size == null ? 0 : hundredths() + busted, limitPrice(), limit != null);
    }

    private static void keep(String field, boolean same) {
        Refusal.require(same, field + " differs from the order's; only OrderQty(38) and Price(44) can be replaced");
    }

    private void checkKind() {
        Refusal.require(
                orderType == Codes.LIMIT || orderType == Codes.STOP_LIMIT,
                "OrdType(40) must be 2 (limit) or 4 (stop limit)");
        if (unsupported != null) {
            throw new Refusal(Refusal.Kind.INVALID, unsupported + " is not supported");
        }
    }

    private Side buyOrSell() {
        Refusal.require(side == Codes.of(Side.BUY) || side == Codes.of(Side.SELL), "Side(54) must be 1 or 2");
        return side == Codes.of(Side.BUY) ? Side.BUY : Side.SELL;
    }

    private Outcome yesOrNo() {
        boolean no = "NO".equalsIgnoreCase(outcome);
        Refusal.require(
                no || outcome == null || outcome.equalsIgnoreCase("YES"), "SecuritySubType(762) must be YES or NO");
        return no ? Outcome.NO : Outcome.YES;
    }

    private TimeInForce lasting() {
        for (TimeInForce candidate : TimeInForce.values()) {
            if (Codes.of(candidate) == timeInForce) {
                return candidate;
            }
        }
        throw new Refusal(Refusal.Kind.INVALID, "TimeInForce(59) must be 1 (GTC), 3 (IOC) or 6 (GTD)");
    }

    private long hundredths() {
        return size == null ? 0 : Sizes.parse("OrderQty(38)", size, 1, Terms.SIZE_MAX);
    }

    private int limitPrice() {
        return limit == null ? 0 : Dollars.limit("Price(44)", limit);
    }
}
