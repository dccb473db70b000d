package io.crossvenue.router.shard;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Network;
import io.crossvenue.router.Policy;
import io.crossvenue.router.RouterSettings;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** What all shards on one router share. */
public record Site(Host host, RouterSettings settings, Policy policy, Map<String, Network> venueNetworks) {
    public Site(Host host, RouterSettings settings, Policy policy) {
        this(
                host,
                settings,
                policy,
                settings.venues().stream()
                        .collect(Collectors.toMap(venue -> venue.terms().name(), venue -> host.network(venue.tls()))));
    }

    Network networkOf(RouterSettings.VenueEndpoint venue) {
        return Objects.requireNonNull(venueNetworks.get(venue.terms().name()));
    }
}
