package io.crossvenue.replication.peer;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Keeps a link to each of a changing set of routers. */
public final class LinkSet {
    private final IntFunction<Redial> dialler;
    private final Map<Integer, Redial> redials = new TreeMap<>();

    public LinkSet(IntFunction<Redial> dialler) {
        this.dialler = dialler;
    }

    /** The handler of a router that is no longer wanted hears its link close. */
    public void keep(List<Integer> routers) {
        for (int router : List.copyOf(redials.keySet())) {
            if (!routers.contains(router)) {
                Objects.requireNonNull(redials.remove(router)).hangUp();
            }
        }
        routers.forEach(router -> redials.computeIfAbsent(router, dialler::apply));
    }
}
