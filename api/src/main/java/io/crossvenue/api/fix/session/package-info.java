/**
 * The acceptor's side of the FIX 4.4 session layer: logons, sequence numbers, heartbeats and resends. It hands
 * application messages to a {@code SessionApplication}, and uses no other package of the API.
 */
package io.crossvenue.api.fix.session;
