package io.crossvenue.core.desk;

/** What a key lets its owner do. */
public enum Role {
    /** Sends orders, and sees only its own. */
    TRADER,
    /** Trades too, sees every order, and changes the desk. */
    OPERATOR,
    /** Reads all that an operator can, and changes and trades nothing. */
    AUDITOR,
    /** A trader whose orders belong to its customers. */
    BROKER
}
