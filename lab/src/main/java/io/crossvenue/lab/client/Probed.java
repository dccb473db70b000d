package io.crossvenue.lab.client;

/** What a probe of a router found. */
public enum Probed {
    READY,
    /** It answers, but cannot take orders. */
    UNREADY,
    /** The connection failed. */
    DOWN
}
