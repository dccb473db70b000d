/**
 * One replica's term as leader. It queues and answers calls about orders, commits what {@code core.lead} decides, and
 * connects the gateways to the venues. It runs on the shard's thread, and uses neither fronts nor
 * {@code router.shard.replica}.
 *
 * <h2>After an absence</h2>
 *
 * <p>A shard that has been away for a second or more asks the other shards' leaders which changes of the desk it
 * missed. Until they answer, it holds its calls and sends no child. If one is down, it waits two seconds for the
 * routers that it can reach.
 */
package io.crossvenue.router.shard.leader;
