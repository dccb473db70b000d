package io.crossvenue.core.order;

/** Whether the desk's order rested or took in a trade, which decides the fee. */
public enum LiquidityFlag {
    /** An operator gave the fill, or it was stored before this was kept. */
    UNKNOWN,
    MAKER,
    TAKER
}
