/**
 * The settings, events and encoding that the router's packages share. This module connects the core's decisions to
 * replication and to the venues. The simulator runs it, so it reaches the world through {@code platform}.
 *
 * <h2>Batching</h2>
 *
 * <p>In each cycle, a leader makes one entry, and it and the fronts read their input three times. A cancel gets its
 * entry at once, and no replica rests while a commit is under way. An order's end waits up to 3 ms to share a child's
 * entry, and less on a quieter desk.
 *
 * <p>Above 330 entries a second, a leader sends each at once only to the quickest followers that make a majority. The
 * others get them every 3 ms, so a follower's streams can be that much later than the leader's.
 */
package io.crossvenue.router;
