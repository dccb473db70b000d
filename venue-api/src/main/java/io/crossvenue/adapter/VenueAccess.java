package io.crossvenue.adapter;

import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.util.function.LongSupplier;

/**
 * What one session is given to work with.
 *
 * @param loop the thread on which it is called, and on which it calls its listener
 * @param network TCP on that loop, inside TLS if the configuration says so. An adapter need not use it.
 * @param logonName what keeps this cluster's order sessions apart from another cluster's; empty for a feed
 * @param clockMicros the cluster's time since the epoch, for what is sent. This router's own clock may be wrong.
 */
public record VenueAccess(
        VenueAddress address, Loop loop, Network network, String logonName, LongSupplier clockMicros) {}
