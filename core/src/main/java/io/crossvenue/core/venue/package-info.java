/**
 * What the core asks of a venue and hears from it, whatever the protocol. Adapters translate to and from these types,
 * which may use {@code core.order} and {@code core.desk}.
 */
package io.crossvenue.core.venue;
