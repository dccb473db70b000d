package io.crossvenue.router.call;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Revision;

/** What passes between a router and a replica about the desk. They take turns, and the router begins. */
public sealed interface DeskNews {
    /** In place of a shard's number: a router's own copy of the desk. */
    int COPY = -1;

    static String service(int shard) {
        return "desk-" + shard;
    }

    /** From the router. The replica answers once it has something else. */
    record Has(DeskVersion version) implements DeskNews {}

    /** The same, from a router that doubts its copy. The replica sends its whole desk, even if that has this version too. */
    record Doubts(DeskVersion version) implements DeskNews {}

    /** From a replica, out of turn. Its state differs from a majority's, so any desk that it has sent may be wrong. */
    record Disowned() implements DeskNews {}

    /** From the router, which wants the next {@link Slice}. */
    record More() implements DeskNews {}

    /** The committed revision that follows the router's version. */
    record Next(DeskVersion parent, Revision revision) implements DeskNews {}

    /** A slice of the replica's whole desk, for a router that had the version given. */
    record Slice(DeskVersion had, DeskChange rows, boolean last) implements DeskNews {}
}
