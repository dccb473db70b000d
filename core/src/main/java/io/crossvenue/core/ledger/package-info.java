/**
 * A shard's replicated state, and the commands that change it. Every replica checks and applies each command, so the
 * result must depend on the log alone. It may therefore use no book, plan or gateway.
 */
package io.crossvenue.core.ledger;
