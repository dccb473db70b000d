package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Address;
import io.crossvenue.replication.placement.Zones;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A router in the file. Its number is its place in the list, from 0.
 *
 * @param names other host names or addresses by which traders reach it, for its certificate
 * @param certificate the desk's own certificate for HTTP and FIX, with its {@code key}, instead of the cluster's
 * @param added whether it came after the cluster was made
 * @param zone a name for the routers that may fail together
 */
public record RouterEntry(
        Address peer,
        Address http,
        Address fix,
        String dataDir,
        List<String> names,
        @Nullable String certificate,
        @Nullable String key,
        boolean added,
        @Nullable String zone) {
    public RouterEntry {
        Values.required("peer", peer);
        Values.required("http", http);
        Values.required("fix", fix);
        Refusal.require(!Values.required("dataDir", dataDir).isBlank(), "dataDir is empty");
        Refusal.require(
                peer.port() != 0 && !everywhere(peer.host()), "peer must be an address that other routers can dial");
        Refusal.require(!http.equals(peer), "http needs a port of its own");
        Refusal.require(fix.port() == 0 || !(fix.equals(peer) || fix.equals(http)), "fix needs a port of its own");
        Refusal.require((certificate == null) == (key == null), "certificate and key go together");
        Refusal.require(zone == null || Zones.isName(zone), Zones.NAME_RULE);
        names = Objects.requireNonNullElse(names, List.of());
    }

    /** Every name that its certificate must carry. */
    public List<String> hosts() {
        return Stream.concat(Stream.of(peer, http, fix).map(Address::host), names.stream())
                .filter(host -> !everywhere(host))
                .distinct()
                .toList();
    }

    String publicHost() {
        if (!names.isEmpty()) {
            return names.get(0);
        }
        return everywhere(http.host()) ? peer.host() : http.host();
    }

    private static boolean everywhere(String host) {
        return host.matches("0\\.0\\.0\\.0|\\[?::]?");
    }
}
