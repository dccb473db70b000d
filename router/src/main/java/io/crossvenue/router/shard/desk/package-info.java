/**
 * A leader's care of the desk: logging its revisions, checking edits against the shard's orders, and retiring
 * contracts. It may use {@code router.shard.leader}, and does not use the replica that runs it.
 *
 * <p>A shard's leader asks shard 0 for the revisions that save its venues' results and retire its contracts.
 */
package io.crossvenue.router.shard.desk;
