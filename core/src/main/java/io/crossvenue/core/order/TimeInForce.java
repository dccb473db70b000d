package io.crossvenue.core.order;

/** How long an order works. */
public enum TimeInForce {
    IOC,
    GTD,
    GTC
}
