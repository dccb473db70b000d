/**
 * The links between routers: who may connect, the handshake, framing and heartbeats. It may use {@code format} and the
 * platform's network, and knows nothing of Raft or the log.
 */
package io.crossvenue.replication.peer;
