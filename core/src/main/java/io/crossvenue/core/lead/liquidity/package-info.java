/**
 * What a leader can trade with: the venues' books, less the desk's own orders and claims, on the venues that it can
 * reach. It makes no decision about an order.
 */
package io.crossvenue.core.lead.liquidity;
