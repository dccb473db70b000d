package io.crossvenue.core.order;

/** Something that an operator, or the router, did to an order or noticed. */
public record Note(long atMicros, String by, String text) {}
