/**
 * The other firms at a simulated venue, which quote around a fair price that follows from the seed. It may use
 * {@code book} and {@code feed}, and does not use the order port.
 */
package io.crossvenue.venue.market;
