/**
 * What a leader can trade with: the venues' books, less the desk's own orders and claims, on the venues that it can
 * reach. It makes no decision about an order.
 *
 * <p>If a venue rejects a child as invalid, the router raises an alert, and for ten minutes assumes whole cents or a
 * larger least size.
 */
package io.crossvenue.core.lead.liquidity;
