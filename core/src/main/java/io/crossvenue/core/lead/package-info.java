/**
 * A shard's leader for one term. {@code Leader} takes requests, venues' reports, books and timers, and turns its
 * decisions into commands for the log. Nothing here is replicated, and an order changes only by a command that the
 * ledger checks. Each package below uses only those before it: {@code jobs}, {@code liquidity}, {@code routing}, {@code
 * expiry}, {@code release} and {@code resting}.
 *
 * <h2>A cancel made at the venue</h2>
 *
 * <p>{@code CancelsByHand} rules out a pull and a forgotten cancel in either of two cases, once the venue has listed
 * since any start with no witness:
 *
 * <ul>
 *   <li>All routers have been in touch without a break since the child was sent or last listed, and stay so for another
 *       second.
 *   <li>The leader has seen the child live on its present connection, and the venue shows that no other logon has taken
 *       over since.
 * </ul>
 */
package io.crossvenue.core.lead;
