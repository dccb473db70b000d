/**
 * The links between routers: who may connect, the handshake, framing and heartbeats. It may use {@code format} and the
 * platform's network, and knows nothing of Raft or the log.
 *
 * <p>A link is dialled again after 2 s of silence, or when its backlog reaches 64 MiB besides its longest message. At
 * most 1,000 handshakes may be in progress, or 1/32 of {@code ulimit -n} if that is less. Past that, the oldest are
 * closed.
 *
 * <p>{@code Hello} states the version of the peer protocol. Routers of different versions do not
 * link, and both say so.
 */
package io.crossvenue.replication.peer;
