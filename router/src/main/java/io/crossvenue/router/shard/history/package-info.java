/**
 * A leader's search for history that its log has lost. It compares the venues' lists of children with the ledger and
 * the archive. It may use {@code router.shard.leader}, and does not use the replica that runs it.
 */
package io.crossvenue.router.shard.history;
