package io.crossvenue.core.ledger;

/** An alert pushes out only older ones of its own kind. It is stored. */
public enum AlertKind {
    OTHER,
    CORRECTION,
    SETTLEMENT,
    /** Releases up to 0.5.0 counted these as corrections. */
    NEW_PRICE
}
