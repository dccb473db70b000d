/**
 * The rules for a log that may have lost entries. The evidence comes from replication's loss warnings, from the leader's
 * {@code CancelLog}, and from the venues' lists, which {@code router.shard.history} reads.
 */
package io.crossvenue.core.history;
