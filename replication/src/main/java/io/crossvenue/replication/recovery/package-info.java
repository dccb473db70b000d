/**
 * Brings a replica that may have forgotten its state, or is new to its shard, to where it can safely vote. It may use
 * {@code log}, {@code peer}, {@code copy} and {@code format}, and it does not use {@code raft}.
 */
package io.crossvenue.replication.recovery;
