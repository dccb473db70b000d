/**
 * One replica of one shard, on one thread. It applies the log to the committed ledger, compares that with its peers'
 * ledgers, and starts a {@code LeaderService} when it is elected. It may use every other package under
 * {@code router.shard}.
 */
package io.crossvenue.router.shard.replica;
