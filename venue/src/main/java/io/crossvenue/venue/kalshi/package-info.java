/** The venue's end of Kalshi's REST and WebSocket protocol, in front of the same engine, feed and faults as the FIX dialect. */
package io.crossvenue.venue.kalshi;
