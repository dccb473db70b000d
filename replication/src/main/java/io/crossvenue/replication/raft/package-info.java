/**
 * A replica's part in Raft. It drives MicroRaft as a state machine with no thread or timer, and itself decides when to
 * stand for election or hand over. It may use {@code log}, {@code peer}, {@code copy} and {@code format}, and it begins
 * only after any recovery.
 */
package io.crossvenue.replication.raft;
