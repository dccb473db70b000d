package io.crossvenue.venue;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.platform.real.TlsProvider;
import io.crossvenue.venue.config.VenueConfig;
import java.util.concurrent.CompletableFuture;

/** A venue on this machine's threads, sockets and disk, with its control API. */
public final class VenueProcess implements AutoCloseable {
    private final RealHost host;
    private final Venue venue;
    private final ControlServer control;

    private VenueProcess(RealHost host, VenueConfig config) {
        this.host = host;
        venue = new Venue(host, config);
        control = new ControlServer(venue, config.control());
    }

    /** Returns once all three ports are bound and the books are filled. */
    public static VenueProcess start(VenueConfig config) {
        RealHost host = new RealHost();
        if (config.tls() != null) {
            // A venue has only the quick compiler, under which the JDK encrypts without the processor's help.
            host.useTls(TlsProvider.fastest(config.record().resolveSibling(".")));
        }
        try {
            VenueProcess process = new VenueProcess(host, config);
            process.flushRecord();
            return process;
        } catch (RuntimeException e) {
            host.close();
            throw e;
        }
    }

    public Address fixAddress() {
        return venue.fixAddress();
    }

    public Address feedAddress() {
        return venue.feedAddress();
    }

    public Address controlAddress() {
        return control.address();
    }

    /** Stops it with its record complete. Call it once. */
    @Override
    public void close() {
        control.close();
        flushRecord();
        host.close();
        venue.closeFiles();
    }

    private void flushRecord() {
        CompletableFuture.runAsync(venue::flushRecord, venue.loop()).join();
    }
}
