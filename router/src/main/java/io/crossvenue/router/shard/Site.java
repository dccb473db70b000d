package io.crossvenue.router.shard;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Network;
import io.crossvenue.router.Policy;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.clock.ClusterClock;
import io.crossvenue.router.venues.SeverableNetwork;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * What all shards on one router share.
 *
 * @param venuesCut for fault drills: while set, nothing passes between this router and the venues
 * @param reviser asks shard 0 for a change to the desk in someone's name, from any thread, and does not say how it went
 */
public record Site(
        Host host,
        RouterSettings settings,
        Policy policy,
        ClusterClock clock,
        BiConsumer<String, DeskChange> reviser,
        AtomicBoolean venuesCut,
        Map<String, Network> venueNetworks) {
    public Site(
            Host host,
            RouterSettings settings,
            Policy policy,
            ClusterClock clock,
            BiConsumer<String, DeskChange> reviser) {
        this(
                host,
                settings,
                policy,
                clock,
                reviser,
                new AtomicBoolean(),
                settings.venues().stream()
                        .collect(Collectors.toMap(venue -> venue.terms().name(), venue -> host.network(venue.tls()))));
    }

    Network networkOf(RouterSettings.VenueEndpoint venue) {
        return new SeverableNetwork(
                Objects.requireNonNull(venueNetworks.get(venue.terms().name())), venuesCut::get);
    }
}
