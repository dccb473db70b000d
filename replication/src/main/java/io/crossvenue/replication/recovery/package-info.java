/**
 * Brings a replica that may have forgotten its state, or is new to its shard, to where it can safely vote. It may use
 * {@code log}, {@code peer}, {@code copy} and {@code format}, and it does not use {@code raft}.
 *
 * <p>A replica leaves its witness with a peer only if its machine or container is shutting down, or if
 * {@code witnessDir} has a file named {@code crossvenue-rebooting}. The reason is that it then needs that peer in order
 * to start.
 *
 * <p>Beside a working majority, a disk from before a restore counts for nothing. When a majority has no witness, every
 * log may be an old one, so three more rules apply:
 *
 * <ul>
 *   <li>The shard waits to hear from the routers that have no replica of it, since it may have moved to them. Any one
 *       of them could have the newest log, so only a vouch goes on without it. It also listens for a second, in case
 *       routers that its file lacks have been added.
 *   <li>Its term skips ahead to the seconds since 2026 began, by the clocks of a majority of its replicas. A disk of
 *       the history that a restore gave up then never has the newest log.
 *   <li>Shard 0's leader decides the placement again, with the cluster's time as its version. Such a disk then cannot
 *       bring back a move that the restore undid.
 * </ul>
 *
 * <p>A newcomer's empty folder counts as a lost disk. If that is one too many, and its rank has provably not voted since the
 * leaver did, it recovers with the leaver's log as its own. Before any loss is accepted, every router outside the shard must
 * hand over the log that it last had, or be vouched away, and the newest log is taken.
 *
 * <p>A recovery that cannot prove its log whole warns the leader. Warnings go with their log, so a disk from before a
 * restore does not repeat those of its history.
 */
package io.crossvenue.replication.recovery;
