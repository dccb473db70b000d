/**
 * The venue's end of Kalshi's REST and WebSocket protocol, in front of the same engine, feed and faults as the FIX dialect.
 *
 * <p>The order port serves the REST calls for orders, fills, order groups, markets, fees and the balance, and the
 * {@code fill} and {@code user_orders} channels. The feed's port serves {@code orderbook_delta} and
 * {@code market_lifecycle_v2}. Markets alternate between two exchange shards.
 *
 * <p>Reads have their own budget, and a cancel costs a fifth of an order. A lost acknowledgement leaves its HTTP
 * request unanswered. The record splits a client id at its colon into {@code session} and {@code id}.
 */
package io.crossvenue.venue.kalshi;
