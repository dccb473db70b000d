/**
 * A shard's leader for one term. {@code Leader} takes requests, venues' reports, books and timers, and {@code
 * Proposals} turns its decisions into commands for the log. Nothing here or in the packages below is replicated, and
 * all of it changes an order only by a command that the ledger checks.
 */
package io.crossvenue.core.lead;
