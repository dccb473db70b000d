package io.crossvenue.router.clock;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** For how long every other router has answered this one without a break. Any thread may ask. */
public final class RouterContact {
    private static final long SILENCE_NS = 4 * ClusterClock.READ_EVERY_NS;

    private final LongSupplier nowNs;
    /** By router, when the last question that it answered was asked. */
    private final Map<Integer, Long> askedNs = new HashMap<>();

    private final Set<Integer> pulling = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Span unbroken;

    private record Span(long sinceNs, long untilNs) {}

    RouterContact(LongSupplier nowNs) {
        this.nowNs = nowNs;
    }

    /** It is 0 while any router is out of touch. */
    public long unbrokenForNs() {
        Span span = unbroken;
        long now = nowNs.getAsLong();
        return span == null || now - span.untilNs >= 0 ? 0 : now - span.sinceNs;
    }

    /** The router may be this one. */
    public void pulling(int router, boolean killUnsaved) {
        if (killUnsaved) {
            pulling.add(router);
        } else {
            pulling.remove(router);
        }
    }

    public boolean anyPulls() {
        return !pulling.isEmpty();
    }

    boolean isPulling(int router) {
        return pulling.contains(router);
    }

    void answered(int router, long questionNs) {
        askedNs.put(router, questionNs);
    }

    void lost(int router) {
        askedNs.remove(router);
        unbroken = null;
        forget(router);
    }

    /** For a router whose absence is no break. */
    void forget(int router) {
        pulling.remove(router);
    }

    void check(List<Integer> others) {
        long now = nowNs.getAsLong();
        long silenceNs = others.stream()
                .mapToLong(router -> now - askedNs.getOrDefault(router, now - SILENCE_NS))
                .max()
                .orElse(0);
        unbroken = new Span(now - unbrokenForNs(), now - silenceNs + SILENCE_NS);
    }
}
