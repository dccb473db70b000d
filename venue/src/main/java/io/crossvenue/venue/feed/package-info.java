/**
 * Publishes a simulated venue's books to subscribers, with the lags and faults that a scenario asks for. It reads
 * {@code book}, and does not use the engine.
 */
package io.crossvenue.venue.feed;
