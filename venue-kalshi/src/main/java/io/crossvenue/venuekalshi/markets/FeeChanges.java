package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.markets.RecentFees.Change;
import io.crossvenue.venuekalshi.markets.RecentFees.Level;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads the changes that Kalshi has scheduled to its series' and events' fees. The stream gives no notice of them. */
final class FeeChanges {
    /** A change with this much notice counts on time. */
    static final long NOTICE_MICROS = 15_000_000;

    /** It leaves time within that notice to repeat a read that fails, even one that is given up only after 5 s. */
    private static final long READ_EVERY_NS = 8_000 * Time.MILLIS;

    private static final long FIRST_RETRY_NS = 1_000 * Time.MILLIS;
    private static final int PAGE = 1_000;
    private static final int PAGES_MAX = 50;

    private final Loop loop;
    private final RestPool reads;
    private final BiConsumer<Level, List<Change>> listed;
    private final Pace series;
    private final Pace events;

    /** @param listed hears each whole list */
    FeeChanges(Loop loop, RestPool reads, BiConsumer<Level, List<Change>> listed) {
        this.loop = loop;
        this.reads = reads;
        this.listed = listed;
        series = new Pace(loop.nowNs());
        events = new Pace(loop.nowNs());
    }

    void readIfDue() {
        if (series.takeTurn()) {
            readSeries();
        }
        if (events.takeTurn()) {
            readEvents("", 1, new ArrayList<>());
        }
    }

    /** Past changes too, since one may have come and gone between two reads. Events have no such list, but the stream tells of theirs. */
    private void readSeries() {
        reads.get(RestPool.uri("/series/fee_changes", "show_historical", true), answer -> {
            if (answer.ok() && answer.body().has("series_fee_change_arr")) {
                series.succeeded();
                listed.accept(Level.SERIES, changes(Level.SERIES, answer.body().path("series_fee_change_arr")));
            } else {
                series.failed();
            }
        });
    }

    private void readEvents(String cursor, int page, List<Change> soFar) {
        reads.get(RestPool.uri("/events/fee_changes", "limit", PAGE, "cursor", cursor), answer -> {
            if (answer.ok() && answer.body().has("event_fee_changes")) {
                soFar.addAll(changes(Level.EVENT, answer.body().path("event_fee_changes")));
                String next = answer.body().path("cursor").asText("");
                if (next.isEmpty()) {
                    events.succeeded();
                    listed.accept(Level.EVENT, soFar);
                } else if (page < PAGES_MAX) {
                    readEvents(next, page + 1, soFar);
                }
            } else {
                events.failed();
            }
        });
    }

    private static List<Change> changes(Level level, JsonNode list) {
        List<Change> changes = new ArrayList<>();
        for (JsonNode json : list) {
            RecentFees.Subject subject = level.subject(json);
            long atMicros = Malformed.or(0L, subject.ticker(), () -> KalshiJson.time(json, "scheduled_ts"));
            if (atMicros != 0) {
                changes.add(new Change(subject, atMicros, level.rate(json)));
            }
        }
        return changes;
    }

    /** When one list is next read. Failures are repeated at doubling intervals, up to the usual one. */
    private final class Pace {
        private long dueNs;
        private long retryNs = FIRST_RETRY_NS;

        Pace(long dueNs) {
            this.dueNs = dueNs;
        }

        boolean takeTurn() {
            boolean due = loop.nowNs() - dueNs >= 0;
            if (due) {
                dueNs = loop.nowNs() + READ_EVERY_NS;
            }
            return due;
        }

        void succeeded() {
            retryNs = FIRST_RETRY_NS;
        }

        void failed() {
            dueNs = loop.nowNs() + retryNs;
            retryNs = Math.min(2 * retryNs, READ_EVERY_NS);
        }
    }
}
