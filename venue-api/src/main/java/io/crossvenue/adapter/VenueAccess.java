package io.crossvenue.adapter;

import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;

/**
 * What one session is given to work with.
 *
 * @param loop the thread on which it is called, and on which it calls its listener
 * @param network TCP on that loop, inside TLS if the configuration says so. An adapter need not use it.
 * @param logonName what keeps this cluster's order sessions apart from another cluster's; empty for a feed
 */
public record VenueAccess(VenueAddress address, Loop loop, Network network, String logonName) {}
