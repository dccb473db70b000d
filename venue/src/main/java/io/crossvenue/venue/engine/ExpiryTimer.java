package io.crossvenue.venue.engine;

import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.runtime.Context;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Ends resting children at their own expiry, a batch at a time, so that the feed and other orders go on meanwhile. */
final class ExpiryTimer {
    private static final int PER_TURN = 100;
    private static final long WAIT_MAX_MICROS = 60_000_000;

    private final Context context;
    private final Consumer<VenueChild> expire;
    private final NavigableSet<VenueChild> queue = new TreeSet<>(
            Comparator.<VenueChild>comparingLong(child -> child.order().expireMicros())
                    .thenComparingLong(VenueChild::arrival));
    private Runnable cancelAlarm = () -> {};

    /** {@code expire} must {@link #remove} the child. */
    ExpiryTimer(Context context, Consumer<VenueChild> expire) {
        this.context = context;
        this.expire = expire;
    }

    boolean due(VenueChild child) {
        return child.order().expireMicros() != 0
                && context.clock().now() >= child.order().expireMicros();
    }

    void add(VenueChild child) {
        if (child.order().expireMicros() != 0
                && queue.add(child)
                && queue.first().equals(child)) {
            wakeForFirst();
        }
    }

    void remove(VenueChild child) {
        if (child.order().expireMicros() != 0) {
            queue.remove(child);
        }
    }

    private void wakeForFirst() {
        long waitMicros = Math.min(
                WAIT_MAX_MICROS,
                queue.first().order().expireMicros() - context.clock().now());
        cancelAlarm.run();
        cancelAlarm = context.loop().schedule(Math.max(0, waitMicros) * 1_000, this::expireSome)::cancel;
    }

    private void expireSome() {
        for (int ended = 0; ended < PER_TURN && !queue.isEmpty() && due(queue.first()); ended++) {
            expire.accept(queue.first());
        }
        if (!queue.isEmpty()) {
            wakeForFirst();
        }
    }
}
