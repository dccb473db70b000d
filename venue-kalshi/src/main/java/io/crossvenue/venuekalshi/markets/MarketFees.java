package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Time;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestPool;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads what each market charges. A fee belongs to a series, and an event may override it. A market names only its event, so
 * events are read first. It makes one read at each turn, of whatever has waited longest. A market is not shown
 * until its fee has been read, so the first few reads wait for no turn.
 */
final class MarketFees {
    /** Kalshi's API gives only multipliers of this rate, which is in its fee schedule. It is in millionths. */
    private static final BigDecimal TAKER_RATE = BigDecimal.valueOf(70_000);

    private static final long ROUND_TO_MICROS = 100;
    private static final int EVENTS_PER_READ = 50;
    private static final long FRESH_NS = 300_000 * Time.MILLIS;

    private static final int EARLY_READS = 4;

    /** A higher fee counts so much sooner, for the children that are on their way when it takes effect. */
    private static final long RISE_AHEAD_MICROS = 1_000_000;

    private final Loop loop;
    private final RecentFees recent;
    private final RestPool reads;
    private final LongSupplier venueMicros;
    private final FeeChanges changes;
    private final Map<String, Source> events = new LinkedHashMap<>();
    private final Map<String, Source> series = new LinkedHashMap<>();
    private int earlyReads;

    /** An event or a series. */
    private static final class Source {
        final String ticker;
        final Set<MarketBook> books = new LinkedHashSet<>();
        long staleFromNs;

        /** Until then a read may be older than what the stream or the schedule has said. */
        long toldUntilNs;

        boolean answered;

        @Nullable
        Source series;

        @Nullable
        String type;

        @Nullable
        BigDecimal multiplier;

        Source(String ticker, long nowNs) {
            this.ticker = ticker;
            staleFromNs = nowNs;
            toldUntilNs = nowNs;
        }

        void told(JsonNode json, String suffix, long nowNs) {
            set(json, suffix);
            toldUntilNs = nowNs + MarketNews.READS_TRAIL_NS;
        }

        void read(JsonNode json, String suffix, long nowNs) {
            if (nowNs - toldUntilNs >= 0) {
                set(json, suffix);
            }
        }

        private void set(JsonNode json, String suffix) {
            JsonNode number = json.path("fee_multiplier" + suffix);
            type = json.path("fee_type" + suffix).textValue();
            multiplier = number.isNumber() ? number.decimalValue() : null;
        }
    }

    MarketFees(Loop loop, RestPool reads, RecentFees recent, LongSupplier venueMicros) {
        this.venueMicros = venueMicros;
        changes = new FeeChanges(loop, reads);
        this.loop = loop;
        this.reads = reads;
        this.recent = recent;
        recent.byEvent.values().removeIf(last -> !isFresh(last));
    }

    void follow(MarketBook book, String eventTicker) {
        Source event = sourceIn(events, eventTicker);
        RecentFees.Reading last = recent.byEvent.get(eventTicker);
        event.books.add(book);
        if (usualOf(event).answered) {
            book.charge(feeOf(event));
        } else if (last != null && isFresh(last)) {
            book.charge(last.fee());
        }
    }

    void overridden(JsonNode news) {
        Source event = events.get(news.path("event_ticker").asText());
        if (event != null) {
            event.told(news, "_override", loop.nowNs());
            publish(event);
        }
    }

    void hurry() {
        if (earlyReads++ < EARLY_READS) {
            turn();
        }
    }

    void turn() {
        applyChanges();
        List<Source> dueEvents = due(events, EVENTS_PER_READ);
        List<Source> dueSeries = due(series, 1);
        if (!dueSeries.isEmpty()
                && (dueEvents.isEmpty() || dueSeries.get(0).staleFromNs - dueEvents.get(0).staleFromNs < 0)) {
            readSeries(dueSeries.get(0));
        } else if (!dueEvents.isEmpty()) {
            readEvents(dueEvents);
        }
        if (!series.isEmpty()) {
            changes.readIfDue(this::applyChanges);
        }
    }

    private void applyChanges() {
        for (FeeChanges.Change change : changes.take(this::isDue)) {
            Source one = series.get(change.series());
            if (one != null) {
                one.told(change.fee(), "", loop.nowNs());
                publishEventsOf(one);
            }
        }
    }

    private boolean isDue(FeeChanges.Change change) {
        Source one = series.get(change.series());
        boolean rises = one != null
                && one.multiplier != null
                && change.fee().path("fee_multiplier").decimalValue().compareTo(one.multiplier) > 0;
        return venueMicros.getAsLong() >= change.atMicros() - (rises ? RISE_AHEAD_MICROS : 0);
    }

    private void readEvents(List<Source> batch) {
        String tickers = batch.stream().map(event -> event.ticker).collect(Collectors.joining(","));
        read(RestPool.uri("/events", "tickers", tickers, "limit", EVENTS_PER_READ), batch, body -> {
            for (JsonNode json : body.path("events")) {
                Source event = events.get(json.path("event_ticker").asText());
                if (event != null) {
                    event.read(json, "_override", loop.nowNs());
                    String of = json.path("series_ticker").textValue();
                    event.series = of == null ? null : sourceIn(series, of);
                }
            }
            batch.forEach(this::publish);
        });
    }

    private void readSeries(Source one) {
        read("/series" + RestPool.segment(one.ticker), List.of(one), body -> {
            one.read(body.path("series"), "", loop.nowNs());
            publishEventsOf(one);
        });
    }

    private void publishEventsOf(Source one) {
        events.values().stream().filter(event -> one.equals(event.series)).forEach(this::publish);
    }

    /** What fails goes to the back, so that it holds up nothing else. */
    private void read(String uri, List<Source> sources, Consumer<JsonNode> then) {
        sources.forEach(source -> source.staleFromNs = loop.nowNs());
        reads.get(uri, answer -> {
            if (answer.ok()) {
                for (Source source : sources) {
                    source.answered = true;
                    source.staleFromNs = loop.nowNs() + FRESH_NS;
                }
                then.accept(answer.body());
                hurry();
            }
        });
    }

    private Source sourceIn(Map<String, Source> sources, String ticker) {
        return sources.computeIfAbsent(ticker, unused -> new Source(ticker, loop.nowNs()));
    }

    private List<Source> due(Map<String, Source> sources, int most) {
        long now = loop.nowNs();
        return sources.values().stream()
                .filter(source -> now - source.staleFromNs >= 0)
                .sorted(Comparator.comparingLong(source -> source.staleFromNs - now))
                .limit(most)
                .toList();
    }

    private void publish(Source event) {
        if (usualOf(event).answered) {
            FeeSchedule fee = feeOf(event);
            recent.byEvent.put(event.ticker, new RecentFees.Reading(fee, loop.wallMicros()));
            event.books.forEach(book -> book.charge(fee));
        }
    }

    private boolean isFresh(RecentFees.Reading last) {
        return Math.abs(loop.wallMicros() - last.atMicros()) < FRESH_NS / 1_000;
    }

    private static Source usualOf(Source event) {
        return Objects.requireNonNullElse(event.series, event);
    }

    /** Null if the API does not list the event, or gives no rates for its kind of fee. */
    private static @Nullable FeeSchedule feeOf(Source event) {
        Source usual = usualOf(event);
        String type = event.type == null || event.type.isEmpty() ? usual.type : event.type;
        BigDecimal multiplier = event.multiplier == null ? usual.multiplier : event.multiplier;
        if (type == null || multiplier == null) {
            return null;
        }
        long taker = TAKER_RATE
                .multiply(multiplier)
                .setScale(0, RoundingMode.CEILING)
                .longValue();
        return switch (type) {
            case "quadratic" -> schedule(taker, 0);
            case "quadratic_with_maker_fees" -> schedule(taker, (taker + 3) / 4);
            case "quadratic_with_combo_maker_fees" -> schedule(taker, (taker + 1) / 2);
            default -> null;
        };
    }

    private static FeeSchedule schedule(long taker, long maker) {
        return new FeeSchedule(new FeeRates(taker, 0, 0), new FeeRates(maker, 0, 0), ROUND_TO_MICROS, Rounding.CASH);
    }
}
