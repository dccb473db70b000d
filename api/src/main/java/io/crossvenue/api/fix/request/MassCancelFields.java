package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.order.Side;
import io.crossvenue.fix.Tag;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an OrderMassCancelRequest states: good FIX, but not yet checked against what we offer.
 *
 * @param side 0 for both
 * @param unsupported the name of a field that would narrow it in a way that we cannot, if there is one
 */
public record MassCancelFields(
        char type,
        @Nullable String symbol,
        char side,
        @Nullable String account,
        long transactMicros,
        @Nullable String unsupported) {
    private static final char ONE_SYMBOL = '1';
    private static final char ALL = '7';

    static MassCancelFields read(Inbound message) {
        String stated = message.optionalText(Tag.SYMBOL);
        String symbol = ApplicationRequest.Filter.NO_SYMBOL.equals(stated) ? null : stated;
        return new MassCancelFields(
                message.oneOf(Tag.MASS_CANCEL_REQUEST_TYPE, "1234567"),
                symbol,
                message.has(Tag.SIDE) ? message.oneOf(Tag.SIDE, Codes.SIDES) : 0,
                message.account(),
                message.has(Tag.TRANSACT_TIME) ? message.micros(Tag.TRANSACT_TIME) : 0,
                Unsupported.inMassCancel(message, symbol != null));
    }

    /** The orders that it is for, or a {@link Refusal}. */
    public OrderSelection orders(String trader) {
        Refusal.require(type == ALL || type == ONE_SYMBOL, "MassCancelRequestType(530) must be 7, or 1 with a Symbol");
        Refusal.require(type == ALL || symbol != null, "MassCancelRequestType(530) 1 needs a Symbol(55)");
        Refusal.require(unsupported == null, unsupported + " is not supported");
        Side only = Stream.of(Side.values())
                .filter(each -> Codes.of(each) == side)
                .findAny()
                .orElse(null);
        Refusal.require(only != null || side == 0, "Side(54) must be 1 or 2");
        return new OrderSelection(
                trader, Objects.requireNonNullElse(symbol, ""), only, Objects.requireNonNullElse(account, ""), "");
    }
}
