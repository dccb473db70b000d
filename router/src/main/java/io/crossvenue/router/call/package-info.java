/**
 * The calls that a front makes to a shard, the notices that come back, and the links that carry both. Fronts and shards
 * both use this package, so it may use neither.
 */
package io.crossvenue.router.call;
