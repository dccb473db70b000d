package io.crossvenue.replication.peer;

import io.crossvenue.platform.Loop;
import java.util.function.Supplier;

/** What answers the links to one name, and on which loop. */
record PeerService(Loop loop, Supplier<Link.Handler> handlers) {}
