/** Kalshi's markets and their books. */
package io.crossvenue.venuekalshi.markets;
