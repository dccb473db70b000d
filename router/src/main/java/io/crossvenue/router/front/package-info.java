/**
 * The whole cluster, as one API thread sees it. A {@code Front} sends each change to its shard's leader and each read
 * to a replica, and repeats calls through a failover. It reaches shards only through {@code router.call}.
 *
 * <p>A front leaves a replica that is silent or behind for about 400 ms. A follower's books can be 10 ms older than the
 * leader's. A front that hears over 1,000 changes a second holds an {@code ioc} order's passing states back from
 * streams for up to 20 ms.
 */
package io.crossvenue.router.front;
