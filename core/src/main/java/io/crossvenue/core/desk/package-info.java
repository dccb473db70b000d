/**
 * The desk, which is everything that operators set: venues' terms, contracts, traders, limits, adjustments and kill
 * switches. It is the sum of numbered revisions. {@code Desk} joins its tables ({@code ContractTable}, {@code ContractEnds},
 * {@code Adjustments} and {@code Roster}), and {@code DeskCopies} decides between two histories of them. It may use
 * {@code core.money} and {@code core.order}.
 *
 * <h2>Without shard 0</h2>
 *
 * <p>A kill or a revocation that goes straight to a shard is a {@code DeskStop}. The shard logs it beside its desk and
 * tells every front, and the fronts pass it on to the other shards. Shard 0 saves it as a revision when it is back. If
 * the switch has been lifted meanwhile, it stays off, and the orders from before the lift are cancelled.
 *
 * <p>A router that hears no replica of shard 0 copies the desk from another shard's leader. After a start with no
 * witness shard 0 takes stops too, until it has the newest copy that any shard has.
 */
package io.crossvenue.core.desk;
