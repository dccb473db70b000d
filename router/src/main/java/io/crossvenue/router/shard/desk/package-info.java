/**
 * A leader's care of the desk: logging its revisions, checking edits against the shard's orders, and retiring
 * contracts. It may use {@code router.shard.leader}, and does not use the replica that runs it.
 */
package io.crossvenue.router.shard.desk;
