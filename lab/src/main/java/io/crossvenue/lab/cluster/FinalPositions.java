package io.crossvenue.lab.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.lab.audit.PositionRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Reads every trader's positions over HTTP once a run's traffic has ended, for the audit. */
final class FinalPositions {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long RETRY_NS = 100_000_000;

    private final LocalCluster cluster;
    private final ClusterInfo info;
    private final AtomicInteger router = new AtomicInteger();

    FinalPositions(LocalCluster cluster) {
        this.cluster = cluster;
        info = cluster.info();
    }

    void record() throws IOException {
        try (PositionRecord record = new PositionRecord(cluster.folder().root())) {
            try {
                info.traders().parallelStream().forEach(trader -> record(trader, record));
            } catch (IllegalStateException | UncheckedIOException e) {
                record.unread(e.toString());
            }
        }
    }

    private void record(ClusterInfo.Trader trader, PositionRecord record) {
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = read(trader, cursor);
            record.page(trader.name(), page);
            cursor = page.path("nextCursor").textValue();
        }
    }

    /** A scenario may have left some routers down. */
    private JsonNode read(ClusterInfo.Trader trader, String cursor) {
        long endNs = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            int asked = router.get();
            try {
                return cluster.calls()
                        .call(
                                "GET",
                                info.routers().get(asked).http() + "/v1/positions?cursor=" + cursor,
                                trader.key(),
                                null);
            } catch (IllegalStateException | UncheckedIOException e) {
                if (System.nanoTime() - endNs > 0) {
                    throw e;
                }
                router.compareAndSet(asked, (asked + 1) % info.routers().size());
                LockSupport.parkNanos(RETRY_NS);
            }
        }
    }
}
