/**
 * The calls that a front makes to a shard, the notices that come back, and the links that carry both. Fronts and shards
 * both use this package, so it may use neither.
 *
 * <p>A read, or a submit that is not yet in the log, is dropped when its caller goes or 4 s pass. A cancel or a kill
 * never is. Each change carries its date from {@code ReadClock} to the leader, where {@code LastWord} refuses one that
 * was held up. A call that fails unexpectedly on a leader gets an error and goes to no other leader. Only a broken
 * invariant, or a failure inside Raft, stops a replica.
 */
package io.crossvenue.router.call;
