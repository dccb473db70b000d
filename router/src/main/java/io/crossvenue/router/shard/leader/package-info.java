/**
 * One replica's term as leader. It queues and answers calls about orders, commits what {@code core.lead} decides, and
 * connects the gateways to the venues. It runs on the shard's thread, and uses neither fronts nor
 * {@code router.shard.replica}.
 */
package io.crossvenue.router.shard.leader;
