/**
 * Writes a simulated venue's record, by which the audit judges the router, and reads it back after a restart. The
 * engine calls it, so it may not use the engine.
 *
 * <h2>The format</h2>
 *
 * <p>Each line has {@code event} and {@code t}, the true time in microseconds. {@code arrival} numbers the new-order
 * messages, and tells apart two with one id.
 *
 * <p>Each event is listed with its other keys, and then with what has happened.
 *
 * <ul>
 *   <li><b>{@code start}:</b> {@code version} (1). The venue starts.
 *   <li><b>{@code state}:</b>
 *       {@code finality, expiry, away, feedFrozen, feedLagMicros, statusLagMicros, roundTripMicros}; perhaps
 *       {@code limitPerSec, forgetsRejects, fractional}. It starts, or an event or a change of settings begins or ends.
 *   <li><b>{@code order}:</b> {@code id, contract, side, price, size, timeInForce, session, arrival}; perhaps
 *       {@code expireTime, sent}. A new order is read, before its latency.
 *   <li><b>{@code rest}:</b> {@code id, arrival}. It enters the book.
 *   <li><b>{@code fill}:</b> {@code id, execId, price, size, fee, liquidity, arrival}. It trades.
 *   <li><b>{@code bust}, {@code correct}:</b> As {@code fill}, and {@code correctionId, tradedAt, session}. A fill is
 *       taken back, or gets this price and fee.
 *   <li><b>{@code reduce}:</b> {@code id, size, arrival}. It is made smaller. A refusal is {@code reduceRefused}, with
 *       {@code id, reason}.
 *   <li><b>{@code done}:</b> {@code id, status, reason, arrival}. It is {@code filled}, {@code cancelled},
 *       {@code rejected} or {@code lost}.
 *   <li><b>{@code answered}:</b> {@code id}. The first word about it leaves.
 *   <li><b>{@code cancel}, {@code query}:</b> {@code id}, and {@code reason} if refused. A cancel has
 *       {@code lostToFill}, and a page {@code massStatus} or {@code corrections}. The engine takes one.
 *   <li><b>{@code cancelByHand}:</b> {@code id, arrival}. The event of that name takes it.
 *   <li><b>{@code cancelRead}:</b> {@code id}. A cancel is read, before its latency.
 *   <li><b>{@code withheld}:</b> {@code id}. A fault delays or drops a reply.
 *   <li><b>{@code market}:</b> {@code contract, side, price}. Other firms' best price has changed, to 0 if they have none.
 *       Only the eight busiest contracts have these lines.
 *   <li><b>{@code best}:</b> {@code contract, side, price, size, fee, worstFee, from, others, left}. A best price has
 *       stood since {@code from}, for 100 ms or more, in one of the first eight contracts. The fees are for each
 *       contract. {@code others} is the least that other firms had there, and {@code left} is the sum of the falls in
 *       their size.
 *   <li><b>{@code groupMade}, {@code groupTriggered}, {@code groupDeleted}:</b> {@code group}. That happens to one of
 *       Kalshi's order groups.
 *   <li><b>{@code close}:</b> {@code contract}. A contract closes.
 *   <li><b>{@code resolve}:</b> {@code contract, payout, size, paid}. It pays out on the desk's position, {@code size}.
 *       {@code paid} is what that adds to the balance.
 *   <li><b>{@code cash}, {@code balance}:</b> {@code cash}, {@code free}. The balance is set, or a change of it is
 *       reported.
 *   <li><b>{@code stats}:</b> {@code updates}. A second of book updates has passed.
 * </ul>
 */
package io.crossvenue.venue.record;
