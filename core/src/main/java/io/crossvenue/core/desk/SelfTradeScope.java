package io.crossvenue.core.desk;

/** Which of the desk's orders a venue keeps from trading with each other. */
public enum SelfTradeScope {
    /** All of them. */
    DESK,
    /** All but those of two different accounts. An order with no account trades with none of the desk's. */
    ACCOUNT
}
