package io.crossvenue.router.call;

import io.crossvenue.core.desk.Revision;
import java.util.List;

/**
 * Committed revisions of the desk, from a replica of shard 0 to a router. A router opens the link by sending one with no
 * revisions, to say how many it has.
 */
public record DeskNews(int after, List<Revision> revisions) {
    public static final String SERVICE = "desk";
}
