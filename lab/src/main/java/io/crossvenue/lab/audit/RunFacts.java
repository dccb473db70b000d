package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Line.Kind;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What holds for the run as a whole, gathered in the first pass over its records. */
final class RunFacts {
    static final long HEARD_WITHIN_MICROS = 10_000_000;
    private static final Set<Kind> BESIDE_ORDERS =
            Set.of(Kind.ANSWERED, Kind.CANCEL_DUE, Kind.CANCEL_READ, Kind.WITHHELD);

    final Outages outages = new Outages();
    final BestPrices bestPrices = new BestPrices();
    final TrueMarket market = new TrueMarket();
    long retries;
    boolean hasCloses;
    long readsFailed;
    final Samples toRefusal = new Samples();

    private final Map<Kind, Long> lines = new EnumMap<>(Kind.class);
    private final Set<String> burstContracts = new HashSet<>();
    private final Map<String, Feed> feeds = new HashMap<>();
    private final Map<String, Samples> reads = new TreeMap<>();
    private final Map<String, VenueFacts> venues = new TreeMap<>();
    private final Set<String> shards = new HashSet<>();
    private boolean declared;
    private boolean mayPause;
    private long timedFrom = Long.MAX_VALUE;
    private long timedUntil = Long.MIN_VALUE;
    private long cancelAllMicros;
    private long end;
    private long tradersLeft = Long.MAX_VALUE;

    void declare(LineFields fields) {
        declared = true;
        timedFrom = fields.whole("timedFrom", 0);
        timedUntil = fields.whole("timedUntil", timedFrom);
        mayPause = fields.flag("mayPause", false);
        cancelAllMicros = fields.wholeOr("cancelAllMicros", 0);
    }

    void read(LineFields fields) {
        long asked = fields.whole("asked", 0);
        if (!fields.flag("served", false)) {
            readsFailed++;
        } else if (asked >= timedFrom) {
            reads.computeIfAbsent(fields.text("what"), first -> new Samples()).add(fields.whole("t", 0) - asked);
        }
    }

    void unavailable(LineFields fields) {
        long asked = fields.whole("asked", 0);
        if (asked >= timedFrom) {
            toRefusal.add(fields.whole("t", 0) - asked);
        }
    }

    Map<String, Report.Times> timeToRead() {
        Map<String, Report.Times> times = new TreeMap<>();
        reads.forEach((what, samples) -> times.put(what, Report.Times.of(samples.sorted())));
        return times;
    }

    /** What orders get beyond the usual time for ending, because the standing ones must all be cancelled. */
    long cancelAllMicros() {
        return cancelAllMicros;
    }

    void saw(Line line) {
        lines.merge(line.kind, 1L, Long::sum);
        if (!BESIDE_ORDERS.contains(line.kind)) {
            end = Math.max(end, line.t);
        }
    }

    void submitted(Line submit) {
        shards.add(submit.shard);
        hasCloses |= submit.reduceOnly;
        if (submit.burst) {
            burstContracts.add(submit.contract);
        }
        if (submit.timed && !declared) {
            timedFrom = Math.min(timedFrom, submit.t);
            timedUntil = Math.max(timedUntil, submit.t);
        }
    }

    /** A venue made this many updates since its last such line. Spans that lie wholly in the timed part count. */
    void feedMade(String venue, long t, long updates) {
        Feed feed = feeds.computeIfAbsent(venue, first -> new Feed());
        if (feed.lastAt >= timedFrom && t <= timedUntil) {
            feed.updates += updates;
            feed.micros += t - feed.lastAt;
        }
        feed.lastAt = t;
    }

    long updatesPerSec() {
        return feeds.values().stream()
                .filter(feed -> feed.micros > 0)
                .mapToLong(feed -> Math.round((double) feed.updates * 1e6 / (double) feed.micros))
                .sum();
    }

    VenueFacts venue(String name) {
        return venues.computeIfAbsent(name, first -> new VenueFacts());
    }

    Set<String> venueNames() {
        return venues.keySet();
    }

    long shards() {
        return shards.size();
    }

    long lines(Kind kind) {
        return lines.getOrDefault(kind, 0L);
    }

    boolean hasBursts() {
        return !burstContracts.isEmpty();
    }

    boolean hadBurst(String contract) {
        return burstContracts.contains(contract);
    }

    /** Whether the client said when new orders stopped, and so when every order must have ended. */
    boolean declared() {
        return declared;
    }

    boolean mayPause() {
        return mayPause;
    }

    long timedFrom() {
        return timedFrom;
    }

    long timedUntil() {
        return timedUntil;
    }

    double perTimedSec(long count) {
        return timedUntil > timedFrom
                ? (double) Math.round((double) count * 1e7 / (double) (timedUntil - timedFrom)) / 10
                : 0;
    }

    /** The time of the last thing that happened to any order. */
    long end() {
        return end;
    }

    private static final class Feed {
        long lastAt = Line.NEVER;
        long updates;
        long micros;
    }

    void tradersLeft(long t) {
        tradersLeft = Math.min(tradersLeft, t);
    }

    /** What a venue did by this time must have reached the traders. A record that does not say lasts until its last line. */
    long heardUntil() {
        return (tradersLeft == Long.MAX_VALUE ? end : tradersLeft) - HEARD_WITHIN_MICROS;
    }
}
