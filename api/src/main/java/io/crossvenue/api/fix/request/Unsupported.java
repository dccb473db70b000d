package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import org.jspecify.annotations.Nullable;

/** Instructions that would change what or how an order trades. To ignore one would be to trade something else. */
enum Unsupported {
    SYMBOL_SFX("SymbolSfx", 65),
    STOP_PX("StopPx", 99),
    MIN_QTY("MinQty", 110),
    MAX_FLOOR("MaxFloor", 111),
    CASH_ORDER_QTY("CashOrderQty", 152),
    EFFECTIVE_TIME("EffectiveTime", 168),
    MAX_SHOW("MaxShow", 210),
    PEG_OFFSET_VALUE("PegOffsetValue", 211),
    DISCRETION_INST("DiscretionInst", 388),
    EXPIRE_DATE("ExpireDate", 432),
    ORDER_PERCENT("OrderPercent", 516),
    TARGET_STRATEGY("TargetStrategy", 847);

    private final String label;
    private final int tag;

    Unsupported(String name, int tag) {
        this.label = name + "(" + tag + ")";
        this.tag = tag;
    }

    static @Nullable String firstIn(Inbound message) {
        for (Unsupported instruction : values()) {
            if (message.has(instruction.tag)) {
                return instruction.label;
            }
        }
        return null;
    }
}
