/**
 * Trades over HTTP, WebSocket and stock QuickFIX/J, drops connections on purpose, and records what it sends and hears.
 * It may use only {@code outside.record}.
 */
package io.crossvenue.outside.client;
