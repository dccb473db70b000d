package io.crossvenue.router;

import io.crossvenue.platform.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Prototype: a lone shard's second thread, for its feeds, its venues' sessions and its links to other routers' fronts. */
public record WireThread(Loop loop, Mailbox out, Mailbox in) {
    /** By the shard's loop. */
    public static final Map<Loop, WireThread> OF = new ConcurrentHashMap<>();
}
