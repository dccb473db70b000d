/**
 * Decides which routers hold each shard, and takes a move to its goal one step at a time. It may use {@code log},
 * {@code peer} and {@code format}. The newcomer gets its state from {@code recovery}.
 */
package io.crossvenue.replication.placement;
