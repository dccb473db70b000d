/** The adapter for Kalshi. It translates between the router and the published REST and WebSocket protocol, and reaches the world only through the loop and the network that it is lent. */
package io.crossvenue.venuekalshi;
