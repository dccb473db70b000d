package io.crossvenue.replication.peer;

import io.crossvenue.platform.Address;
import java.util.List;

/**
 * Whose a data folder is, and which other routers it knows to have been replaced.
 *
 * @param cluster eight characters of 0-9 and A-Z
 * @param seat 0 if the folder was made with the cluster. One that began empty, or has moved, takes a higher
 *     seat for its router's number, and its peers then turn away earlier seats at other addresses.
 */
public record Identity(String cluster, long seat, List<Replacement> replacements) {
    public static final String PATTERN = "[0-9A-Z]{8}";

    /** The latest seat of another router, and where it listens. */
    public record Replacement(int router, long seat, Address address) {}

    public Identity {
        if (!cluster.matches(PATTERN)) {
            throw new IllegalArgumentException("'" + cluster + "' is not eight characters of 0-9 and A-Z");
        }
    }

    /** The clock puts a seat above earlier ones that this router has not heard of. */
    public Identity seatedAbove(long knownSeat, long wallMicros) {
        return new Identity(cluster, Math.max(Math.max(seat, knownSeat) + 1, wallMicros / 1000), replacements);
    }
}
