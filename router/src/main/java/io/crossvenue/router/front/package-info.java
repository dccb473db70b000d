/**
 * The whole cluster, as one API thread sees it. A {@code Front} sends each change to its shard's leader and each read
 * to a replica, and repeats calls through a failover. It reaches shards only through {@code router.call}.
 */
package io.crossvenue.router.front;
