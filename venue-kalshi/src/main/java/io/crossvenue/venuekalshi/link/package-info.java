/** A client's signed connections to Kalshi. It knows nothing of orders or markets. */
package io.crossvenue.venuekalshi.link;
