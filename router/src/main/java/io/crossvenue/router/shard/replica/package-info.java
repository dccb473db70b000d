/**
 * One replica of one shard, on one thread. It applies the log to the committed ledger, compares that with its peers'
 * ledgers, and starts a {@code LeaderService} when it is elected. It may use every other package under
 * {@code router.shard}.
 *
 * <h2>Takeovers</h2>
 *
 * <p>Each follower indexes the resting orders as it applies the log, so a new leader inherits only those that were
 * under way. In a planned handover, the leader lets its last entries commit, and a caught-up follower stands at once.
 * Fronts repeat their unanswered calls to the successor. A resting order shows as paused if its venue has not taken the
 * new leader's logon within a second.
 *
 * <h2>Comparing states</h2>
 *
 * <p>The hash that replicas compare covers their ledgers, and the orders that finished since the last one. What a
 * replica archives while it catches up after a start or a snapshot is not compared.
 */
package io.crossvenue.router.shard.replica;
