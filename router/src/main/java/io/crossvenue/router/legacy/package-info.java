/**
 * What a leader does once after an upgrade, to bring an earlier release's data into today's state. It may use {@code
 * router.shard.leader}, and does not use the replica that runs it.
 *
 * <p>{@code router.legacy.format} reads the values that earlier releases stored in another form, and {@code core.legacy}
 * replays their logs. The archive reads its old rows together with the new ones, as {@code StoreFormat} explains.
 */
package io.crossvenue.router.legacy;
