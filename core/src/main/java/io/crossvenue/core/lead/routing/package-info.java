/**
 * Decides what one order does next: take size, rest, wait or stop. It reads the books through {@code liquidity}, and
 * acts only by proposing commands.
 */
package io.crossvenue.core.lead.routing;
