package io.crossvenue.core.desk;

/**
 * A shard that joined the running cluster, and can take contracts. It is stored.
 *
 * @param reserved it gets only the contracts that name it
 */
public record AddedShard(int shard, boolean reserved) {}
