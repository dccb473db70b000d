/**
 * What traders hold and have made. A ledger keeps its shard's {@link io.crossvenue.core.position.Positions}, and books each
 * fill, correction and adjustment there in the order of its log. This package reads orders and the desk, and knows nothing
 * of ledgers, books or venues' sessions.
 */
package io.crossvenue.core.position;
