/**
 * A shard's leader for one term. {@code Leader} takes requests, venues' reports, books and timers, and turns its
 * decisions into commands for the log. Nothing here is replicated, and an order changes only by a command that the
 * ledger checks. Each package below uses only those before it: {@code jobs}, {@code liquidity}, {@code routing}, {@code
 * expiry} and {@code resting}.
 */
package io.crossvenue.core.lead;
