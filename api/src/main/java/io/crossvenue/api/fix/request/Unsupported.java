package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.fix.Tag;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a field that the router would neither obey nor be right to ignore. To ignore one would be to trade something else, or to
 * cancel orders that their trader meant to keep. So any field is refused that is not read and not {@link Ignorable}.
 */
final class Unsupported {
    private static final BitSet READ_IN_ORDER = Ignorable.of(
            Tag.ACCOUNT,
            Tag.CL_ORD_ID,
            Tag.EXEC_INST,
            Tag.ORDER_ID,
            Tag.ORDER_QTY,
            Tag.ORD_TYPE,
            Tag.ORIG_CL_ORD_ID,
            Tag.PRICE,
            Tag.SIDE,
            Tag.SYMBOL,
            Tag.TIME_IN_FORCE,
            Tag.TRANSACT_TIME,
            Tag.VALID_UNTIL_TIME,
            Tag.STOP_PX,
            Tag.EX_DESTINATION,
            Tag.MAX_FLOOR,
            Tag.EXPIRE_TIME,
            Tag.CASH_ORDER_QTY,
            Tag.SECURITY_SUB_TYPE);
    private static final BitSet READ_IN_MASS_CANCEL = Ignorable.of(
            Tag.ACCOUNT, Tag.CL_ORD_ID, Tag.SIDE, Tag.SYMBOL, Tag.TRANSACT_TIME, Tag.MASS_CANCEL_REQUEST_TYPE);

    /** Those that a refusal calls by name, and those that have a harmless value. */
    private static final Map<Integer, Instruction> KNOWN = Stream.of(
                    new Instruction("Currency", 15, "USD"),
                    new Instruction("HandlInst", 21, "1", "2"),
                    new Instruction("IOIID", 23),
                    new Instruction("OrderID", Tag.ORDER_ID),
                    new Instruction("SecurityID", 48),
                    new Instruction("SettlType", 63, "0"),
                    new Instruction("SettlDate", 64),
                    new Instruction("SymbolSfx", 65),
                    new Instruction("PositionEffect", Tag.POSITION_EFFECT, "O", Instructions.CLOSE),
                    new Instruction("ExDestination", Tag.EX_DESTINATION),
                    new Instruction("MinQty", 110),
                    new Instruction("LocateReqd", 114, "N"),
                    new Instruction("QuoteID", 117),
                    new Instruction("SettlCurrency", 120, "USD"),
                    new Instruction("ForexReq", 121, "N"),
                    new Instruction("EffectiveTime", 168),
                    new Instruction("OrderQty2", 192),
                    new Instruction("SettlDate2", 193),
                    new Instruction("PutOrCall", 201),
                    new Instruction("StrikePrice", 202),
                    new Instruction("SecurityExchange", 207),
                    new Instruction("MaxShow", 210),
                    new Instruction("PegOffsetValue", 211),
                    new Instruction("Spread", 218),
                    new Instruction("NoStipulations", 232, "0"),
                    new Instruction("Yield", 236),
                    new Instruction("UnderlyingSymbol", 311),
                    new Instruction("TradingSessionID", 336),
                    new Instruction("NoTradingSessions", 386, "0"),
                    new Instruction("DiscretionInst", 388),
                    new Instruction("DiscretionOffsetValue", 389),
                    new Instruction("PriceType", 423, "2"),
                    new Instruction("ExpireDate", 432),
                    new Instruction("RoundingDirection", 468),
                    new Instruction("RoundingModulus", 469),
                    new Instruction("OrderPercent", 516),
                    new Instruction("OrigOrdModTime", 586),
                    new Instruction("Price2", 640),
                    new Instruction("SecuritySubType", Tag.SECURITY_SUB_TYPE),
                    new Instruction("PegMoveType", 835),
                    new Instruction("PegOffsetType", 836),
                    new Instruction("PegLimitType", 837),
                    new Instruction("PegRoundDirection", 838),
                    new Instruction("PegScope", 840),
                    new Instruction("DiscretionMoveType", 841),
                    new Instruction("DiscretionOffsetType", 842),
                    new Instruction("DiscretionLimitType", 843),
                    new Instruction("DiscretionRoundDirection", 844),
                    new Instruction("DiscretionScope", 846),
                    new Instruction("TargetStrategy", 847),
                    new Instruction("TargetStrategyParameters", 848),
                    new Instruction("ParticipationRate", 849))
            .collect(Collectors.toUnmodifiableMap(Instruction::tag, each -> each));

    /** @param obeyed the values that ask only for what every order gets */
    private record Instruction(String name, int tag, List<String> obeyed) {
        Instruction(String name, int tag, String... obeyed) {
            this(name, tag, List.of(obeyed));
        }

        boolean isObeyedIn(Inbound message) {
            return !obeyed.isEmpty() && obeyed.contains(message.text(tag));
        }

        String label() {
            return name + "(" + tag + ")" + (obeyed.isEmpty() ? "" : " other than " + String.join(" or ", obeyed));
        }
    }

    private Unsupported() {}

    /** The name of the first such field of a new order or a replacement. */
    static @Nullable String inOrder(Inbound message) {
        return first(message, tag -> READ_IN_ORDER.get(tag) || Ignorable.inOrder(tag));
    }

    /** The same for a mass cancel. Without a Symbol, an instrument's description would narrow it. */
    static @Nullable String inMassCancel(Inbound message, boolean hasSymbol) {
        if (message.has(Tag.POSITION_EFFECT)) {
            return "PositionEffect(77)"; // An order obeys it, so here it would select orders.
        }
        IntPredicate harmless = tag -> READ_IN_MASS_CANCEL.get(tag) || Ignorable.inMassCancel(tag);
        String anywhere = first(message, harmless.or(Ignorable::describesInstrument));
        if (anywhere != null || hasSymbol) {
            return anywhere;
        }
        String description = first(message, harmless);
        return description == null ? null : description + " without a Symbol(55)";
    }

    private static @Nullable String first(Inbound message, IntPredicate harmless) {
        for (int place = 0; place < message.fields().size(); place++) {
            int tag = message.fields().tagAt(place);
            if (!harmless.test(tag)) {
                Instruction known = KNOWN.get(tag);
                if (known == null) {
                    return "tag " + tag;
                } else if (!known.isObeyedIn(message)) {
                    return known.label();
                }
            }
        }
        return null;
    }
}
