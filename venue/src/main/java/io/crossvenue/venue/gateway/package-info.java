/**
 * A simulated venue's order port: sessions, message limits, and the delays and faults that requests and replies meet.
 * It changes the books only through {@code engine}.
 */
package io.crossvenue.venue.gateway;
