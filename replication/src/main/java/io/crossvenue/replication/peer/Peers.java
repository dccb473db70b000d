package io.crossvenue.replication.peer;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Placement;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Framed links between the routers of one cluster, all through one port on each. Routers of other clusters are turned
 * away. A router may link to itself.
 */
public interface Peers {
    /** Answers links to a named service, on the loop given. Each link gets a new handler. Any thread may call it. */
    void serve(String service, Loop loop, Supplier<Link.Handler> handlers);

    /**
     * Keeps a link open to a router's service, dialling again within 50 ms whenever it is down. The handler hears
     * {@code opened} and {@code closed} in turn, for each link that the other end accepted. Call it on that loop.
     */
    void keepLinked(int router, String service, Loop loop, Link.Handler handler);

    /** As above, for whichever routers the placement calls for. When it drops one, that one's handler hears {@code closed}. */
    void keepLinked(
            Function<Placement, List<Integer>> routers, String service, Loop loop, IntFunction<Link.Handler> handlers);

    CurrentPlacement placement();

    /** For fault tests: while set, nothing passes between this router and the others, and nothing says so. */
    void isolate(boolean isolated);

    /** The same, for the links to one router. Set it at both ends, or the other's handshakes still succeed. */
    void cut(int router, boolean on);
}
