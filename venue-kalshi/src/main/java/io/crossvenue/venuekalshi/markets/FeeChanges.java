package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The changes that Kalshi has scheduled to its series' fees. The stream says nothing when one takes effect. */
final class FeeChanges {
    private static final long READ_EVERY_NS = 15_000 * Time.MILLIS;

    private final Loop loop;
    private final RestPool reads;

    /** Earliest first. */
    private final List<Change> scheduled = new ArrayList<>();

    private long nextReadNs;

    /** @param atMicros on the venue's clock */
    record Change(String series, long atMicros, JsonNode fee) {}

    FeeChanges(Loop loop, RestPool reads) {
        this.loop = loop;
        this.reads = reads;
        nextReadNs = loop.nowNs();
    }

    /** Kalshi lists only what is still to come, so what is due is taken before each new list replaces the last. */
    void readIfDue(Runnable takeDue) {
        if (loop.nowNs() - nextReadNs >= 0) {
            nextReadNs = loop.nowNs() + READ_EVERY_NS;
            reads.get("/series/fee_changes", answer -> {
                if (answer.ok() && answer.body().has("series_fee_change_arr")) {
                    takeDue.run();
                    scheduled.clear();
                    answer.body().path("series_fee_change_arr").forEach(this::add);
                    scheduled.sort(Comparator.comparingLong(Change::atMicros));
                }
            });
        }
    }

    List<Change> take(Predicate<Change> due) {
        List<Change> taken = scheduled.stream().filter(due).toList();
        scheduled.removeAll(taken);
        return taken;
    }

    private void add(JsonNode json) {
        String series = json.path("series_ticker").asText("");
        long atMicros = Malformed.or(0L, series, () -> KalshiJson.time(json, "scheduled_ts"));
        if (atMicros != 0) {
            scheduled.add(new Change(series, atMicros, json));
        }
    }
}
