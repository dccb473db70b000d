package io.crossvenue.router.archive;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Removes old orders. They age by monotonic time alone, so no wrong or jumping wall clock can remove one early. */
final class Retention {
    private static final long MILLI_NS = 1_000_000;
    private static final long PERIOD_MILLIS_MIN = 100;
    private static final long PERIOD_MILLIS_MAX = 60_000;
    private static final long BETWEEN_PAGES_MILLIS = 100;

    private final Host host;
    private final Loop loop;
    private final long periodMillis;
    private final long keepMillis;
    private final BiConsumer<Consumer<OrderStore>, Runnable> writer;
    private final Runnable onRemoved;
    private long countedToNs;

    /** @param writer makes a change on the store's writing thread, and then runs the task on the loop */
    Retention(
            Host host,
            Loop loop,
            long retentionMillis,
            BiConsumer<Consumer<OrderStore>, Runnable> writer,
            Runnable onRemoved) {
        this.host = host;
        this.loop = loop;
        this.writer = writer;
        this.onRemoved = onRemoved;
        periodMillis = Math.max(PERIOD_MILLIS_MIN, Math.min(retentionMillis / 10, PERIOD_MILLIS_MAX));
        countedToNs = loop.nowNs();
        // The margin is for clocks that run at different rates, and for an order's way through a peer's copy.
        keepMillis = retentionMillis + 2 * periodMillis;
    }

    void start() {
        loop.schedule(periodMillis * MILLI_NS, this::age);
    }

    /** Call it on the writing thread before each change, so that an order that waited for a stalled disk is not stamped as old. */
    void wind(OrderStore store) {
        long elapsedMillis = Math.max(0, (loop.nowNs() - countedToNs) / MILLI_NS);
        countedToNs += elapsedMillis * MILLI_NS;
        store.pass(elapsedMillis, loop.wallMicros());
    }

    private void age() {
        int[] removed = {0};
        writer.accept(store -> removed[0] = store.removeOld(keepMillis), () -> {
            if (removed[0] > 0) {
                host.count(ArchiveEvent.ORDERS_REMOVED);
                onRemoved.run();
            }
            long delayMillis = removed[0] >= OrderStore.PAGE_ROWS ? BETWEEN_PAGES_MILLIS : periodMillis;
            loop.schedule(delayMillis * MILLI_NS, this::age);
        });
    }
}
