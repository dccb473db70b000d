package io.crossvenue.core.desk;

/** Which of the desk's orders a venue keeps from trading with each other. */
public enum SelfTradeScope {
    /** All of them. */
    DESK,
    /** Those of one account. */
    ACCOUNT
}
