package io.crossvenue.core.order;

/** When an order became final, and the version that it had then. A later correction gives it a new time and version. */
public record End(long atMicros, long version) {}
