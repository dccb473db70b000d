/**
 * The real HTTP, WebSocket and FIX connections of the traders in {@code lab.client}. It reaches a router only through
 * its public ports.
 */
package io.crossvenue.lab.load;
