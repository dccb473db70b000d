/**
 * Copies a snapshot and a log from one replica to another, on a link of its own so that heartbeats never wait behind
 * them. It may use {@code log}, {@code peer} and {@code format}, and its callers decide when to copy.
 */
package io.crossvenue.replication.copy;
