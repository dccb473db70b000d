package io.crossvenue.core.desk;

/** What a venue does when one of the desk's orders reaches another. */
public enum SelfTrade {
    /** The new order stops there, and its rest is cancelled. */
    CANCEL_NEW,
    /** The resting order is cancelled, and the new one goes on. */
    CANCEL_RESTING
}
