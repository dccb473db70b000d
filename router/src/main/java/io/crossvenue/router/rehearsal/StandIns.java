package io.crossvenue.router.rehearsal;

import io.crossvenue.adapter.StandInVenue;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;

/** The make-believe venues on the class path. */
public final class StandIns {
    private StandIns() {}

    static List<StandInVenue> kinds() {
        return ServiceLoader.load(StandInVenue.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
    }

    /** Serves the first, which is the built-in adapter's, until the host closes. */
    public static void serve(Host host, Address orders, Address feed) {
        VenueAddress address = new VenueAddress("stand-in", orders, feed, Map.of());
        Loop loop = host.newLoop("stand-in");
        kinds().get(0).open(new VenueAccess(address, loop, host.network(null), "", loop::wallMicros));
    }
}
