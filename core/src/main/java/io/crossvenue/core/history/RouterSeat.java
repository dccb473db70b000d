package io.crossvenue.core.history;

/** Names one data folder of a router. A folder that began empty, or has moved, has a new seat. It is stored. */
public record RouterSeat(int router, long seat) {}
