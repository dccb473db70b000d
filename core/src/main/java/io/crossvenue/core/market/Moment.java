package io.crossvenue.core.market;

/**
 * When something happened to a book, on its venue's clock.
 *
 * @param exact if not, it happened then or earlier, so a feed that has not reached that time may show it already
 */
public record Moment(long venueMicros, boolean exact) {}
