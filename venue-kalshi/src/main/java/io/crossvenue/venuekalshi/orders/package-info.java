/** One shard's order session at Kalshi. */
package io.crossvenue.venuekalshi.orders;
