package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.crossvenue.core.Time;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.markets.RecentFees.Level;
import io.crossvenue.venuekalshi.markets.RecentFees.Subject;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what each market charges, and tells its book. A market names only its event, so events are read first, and then their
 * series. It makes one read at each turn, of whatever has waited longest. A market is not shown
 * until its fee has been read, so the first few reads wait for no turn.
 */
final class MarketFees {
    private static final Logger LOG = LoggerFactory.getLogger(MarketFees.class);

    private static final int EVENTS_PER_READ = 50;
    private static final int EARLY_READS = 4;

    /** Stops wait only 2 s for a book, so a new feed shows its prices after this long even without the lists. */
    private static final long LISTS_AWAITED_NS = 1_000 * Time.MILLIS;

    /** A higher fee counts so much sooner, for the children that are on their way when it takes effect. */
    private static final long RISE_AHEAD_MICROS = 1_000_000;

    private final Loop loop;
    private final RecentFees recent;
    private final RestPool reads;
    private final LongSupplier venueMicros;
    private final FeeChanges changes;
    private final long madeNs;
    private final Map<Subject, Set<MarketBook>> booksByEvent = new LinkedHashMap<>();

    /** When each event and series is next to be read. */
    private final Map<Subject, Long> dueNs = new LinkedHashMap<>();

    private long lastTurnMicros;
    private int earlyReads;
    private boolean listsAreFresh;
    private boolean warned;

    MarketFees(Loop loop, RestPool reads, RecentFees recent, LongSupplier venueMicros) {
        this.venueMicros = venueMicros;
        this.loop = loop;
        this.reads = reads;
        this.recent = recent;
        changes = new FeeChanges(loop, reads, (level, listed) -> {
            publishAll(recent.listed(level, listed, venueMicros.getAsLong()));
            checkLists();
        });
        madeNs = loop.nowNs();
        lastTurnMicros = venueMicros.getAsLong();
        recent.forgetStaleReadings(lastTurnMicros);
        listsAreFresh = recent.listsAreFresh(lastTurnMicros);
    }

    void follow(MarketBook book, String eventTicker) {
        Subject event = new Subject(Level.EVENT, eventTicker);
        booksByEvent.computeIfAbsent(event, first -> new LinkedHashSet<>()).add(book);
        dueNs.putIfAbsent(event, loop.nowNs());
        if (listsAreFresh && recent.knows(event)) {
            book.charge(feeOf(event));
        }
    }

    void overridden(JsonNode news) {
        Subject event = Level.EVENT.subject(news);
        if (booksByEvent.containsKey(event)) {
            recent.add(new RecentFees.Change(event, venueMicros.getAsLong(), Level.EVENT.rate(news)));
            publish(event);
        }
    }

    void hurry() {
        if (earlyReads++ < EARLY_READS) {
            turn();
        }
    }

    void turn() {
        long nowMicros = venueMicros.getAsLong();
        publishAll(recent.changing(lastTurnMicros, nowMicros + RISE_AHEAD_MICROS));
        lastTurnMicros = nowMicros;
        checkLists();
        long nowNs = loop.nowNs();
        List<Subject> due = dueNs.entrySet().stream()
                .filter(each -> nowNs - each.getValue() >= 0)
                .sorted(Comparator.comparingLong(each -> each.getValue() - nowNs))
                .map(Map.Entry::getKey)
                .toList();
        if (!due.isEmpty() && due.get(0).level() == Level.SERIES) {
            readSeries(due.get(0));
        } else if (!due.isEmpty()) {
            readEvents(due.stream()
                    .filter(subject -> subject.level() == Level.EVENT)
                    .limit(EVENTS_PER_READ)
                    .toList());
        }
        if (!booksByEvent.isEmpty()) {
            changes.readIfDue();
        }
    }

    /** While the lists of changes cannot be read, any fee may have risen unseen, so no market takes a child. */
    private void checkLists() {
        boolean were = listsAreFresh;
        listsAreFresh = recent.listsAreFresh(venueMicros.getAsLong());
        if (listsAreFresh && !were) {
            booksByEvent.keySet().forEach(this::publish);
            warned = false;
        } else if (!listsAreFresh && !booksByEvent.isEmpty() && (were || loop.nowNs() - madeNs >= LISTS_AWAITED_NS)) {
            if (!warned) {
                LOG.warn("Kalshi's lists of fee changes have not been read lately, so its markets take no child");
                warned = true;
            }
            booksByEvent.values().forEach(books -> books.forEach(MarketBook::doubtFee));
        }
    }

    private void readEvents(List<Subject> batch) {
        String tickers = batch.stream().map(Subject::ticker).collect(Collectors.joining(","));
        // A read so soon may be cached, and lack a change that the stream told of before this connection.
        boolean early = loop.nowNs() - madeNs < MarketNews.READS_TRAIL_NS;
        long freshNs = early ? MarketNews.READS_TRAIL_NS : RecentFees.FRESH_MICROS * 1_000;
        read(
                RestPool.uri("/events", "tickers", tickers, "limit", EVENTS_PER_READ),
                batch,
                freshNs,
                (body, askedMicros) -> {
                    Map<Subject, JsonNode> listed = new HashMap<>();
                    body.path("events").forEach(json -> listed.put(Level.EVENT.subject(json), json));
                    for (Subject event : batch) {
                        recent.read(event, listed.getOrDefault(event, MissingNode.getInstance()), askedMicros);
                        Subject series = recent.seriesOf(event);
                        if (series != null) {
                            dueNs.putIfAbsent(series, loop.nowNs());
                        }
                        publish(event);
                    }
                });
    }

    private void readSeries(Subject series) {
        read(
                "/series" + RestPool.segment(series.ticker()),
                List.of(series),
                RecentFees.FRESH_MICROS * 1_000,
                (body, askedMicros) -> {
                    recent.read(series, body.path("series"), askedMicros);
                    publishAll(Set.of(series));
                });
    }

    /** What fails goes to the back, so that it holds up nothing else. */
    private void read(String uri, List<Subject> subjects, long freshNs, ObjLongConsumer<JsonNode> then) {
        long askedMicros = venueMicros.getAsLong();
        subjects.forEach(subject -> dueNs.put(subject, loop.nowNs()));
        reads.get(uri, answer -> {
            if (answer.ok()) {
                subjects.forEach(subject -> dueNs.put(subject, loop.nowNs() + freshNs));
                then.accept(answer.body(), askedMicros);
                hurry();
            }
        });
    }

    private void publishAll(Set<Subject> changed) {
        if (!changed.isEmpty()) {
            for (Subject event : booksByEvent.keySet()) {
                Subject series = recent.seriesOf(event);
                if (changed.contains(event) || (series != null && changed.contains(series))) {
                    publish(event);
                }
            }
        }
    }

    private void publish(Subject event) {
        if (listsAreFresh && recent.knows(event)) {
            FeeSchedule fee = feeOf(event);
            booksByEvent.getOrDefault(event, Set.of()).forEach(book -> book.charge(fee));
        }
    }

    private @Nullable FeeSchedule feeOf(Subject event) {
        FeeSchedule now = recent.feeAt(event, venueMicros.getAsLong());
        FeeSchedule soon = recent.feeAt(event, venueMicros.getAsLong() + RISE_AHEAD_MICROS);
        if (now == null || soon == null) {
            return now == null ? soon : now;
        }
        return RecentFees.schedule(
                Math.max(now.taker().quadratic(), soon.taker().quadratic()),
                Math.max(now.maker().quadratic(), soon.maker().quadratic()));
    }
}
