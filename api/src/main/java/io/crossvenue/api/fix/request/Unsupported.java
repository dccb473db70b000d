package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.fix.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Instructions that would change what or how an order trades. To ignore one would be to trade something else. */
final class Unsupported {
    private static final List<Instruction> ALL = List.of(
            new Instruction("Currency", 15, "USD"),
            new Instruction("HandlInst", 21, "1", "2"),
            new Instruction("IOIID", 23),
            new Instruction("SettlType", 63, "0"),
            new Instruction("SettlDate", 64),
            new Instruction("SymbolSfx", 65),
            new Instruction("PositionEffect", Tag.POSITION_EFFECT, "O", Instructions.CLOSE),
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
            new Instruction("NoTradingSessions", 386, "0"),
            new Instruction("DiscretionInst", 388),
            new Instruction("DiscretionOffsetValue", 389),
            new Instruction("PriceType", 423, "2"),
            new Instruction("ExpireDate", 432),
            new Instruction("OrderPercent", 516),
            new Instruction("OrigOrdModTime", 586),
            new Instruction("Price2", 640),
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
            new Instruction("ParticipationRate", 849));

    /** @param obeyed the values that ask only for what every order gets */
    private record Instruction(String name, int tag, List<String> obeyed) {
        Instruction(String name, int tag, String... obeyed) {
            this(name, tag, List.of(obeyed));
        }

        boolean isIn(Inbound message) {
            return message.has(tag) && (obeyed.isEmpty() || !obeyed.contains(message.text(tag)));
        }

        String label() {
            return name + "(" + tag + ")" + (obeyed.isEmpty() ? "" : " other than " + String.join(" or ", obeyed));
        }
    }

    private Unsupported() {}

    static @Nullable String firstIn(Inbound message) {
        for (Instruction instruction : ALL) {
            if (instruction.isIn(message)) {
                return instruction.label();
            }
        }
        return null;
    }
}
