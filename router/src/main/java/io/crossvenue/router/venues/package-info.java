/**
 * Keeps a leader logged on to each venue, shields the router from an adapter's failures, and carries out a pull. It
 * speaks to venues only through the interfaces in {@code adapter}, and does not use replication.
 *
 * <p>When a session ends, the router resets the sockets that it lent to the adapter, so that its own kernel cannot
 * deliver a child later.
 */
package io.crossvenue.router.venues;
