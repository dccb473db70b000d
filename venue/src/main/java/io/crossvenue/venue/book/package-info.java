/**
 * A simulated venue's order books, their listings' terms, and price-time matching. It may use {@code child} and
 * {@code config}, and it sends and records nothing.
 */
package io.crossvenue.venue.book;
