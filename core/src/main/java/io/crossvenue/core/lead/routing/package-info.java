/**
 * Decides what one order does next: take size, rest, fetch a child back, wait or stop. It reads the books through
 * {@code liquidity}, acts only by proposing commands, and keeps the desk's bids from reaching its own offers.
 */
package io.crossvenue.core.lead.routing;
