/**
 * Keeps a leader logged on to each venue, shields the router from an adapter's failures, and carries out a pull. It
 * speaks to venues only through the interfaces in {@code adapter}, and does not use replication.
 */
package io.crossvenue.router.venues;
