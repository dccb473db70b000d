package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What Kalshi has said of its fees: the last read of each series and event, and their changes, past and scheduled. The fee at any time
 * follows from those. It outlasts a feed's connection, so the next shows its markets soon, and misses no change. Times are the venue's.
 */
public final class RecentFees {
    static final long FRESH_MICROS = 300_000_000;

    /** Kalshi's API gives only multipliers of this rate, which is in its fee schedule. It is in millionths. */
    private static final BigDecimal TAKER_RATE = BigDecimal.valueOf(70_000);

    private static final long ROUND_TO_MICROS = 100;
    private static final long READS_TRAIL_MICROS = MarketNews.READS_TRAIL_NS / 1_000;

    private final Map<Subject, Reading> readings = new HashMap<>();
    private final Map<Subject, NavigableMap<Long, Rate>> changes = new HashMap<>();
    private final Map<Level, Long> listedMicros = new EnumMap<>(Level.class);

    /** Readings of series that count again once a list has shown what has changed since. */
    private final Map<Subject, Reading> awaitingList = new HashMap<>();

    /** A fee belongs to a series, and an event may override it. */
    enum Level {
        SERIES("series_ticker", ""),
        EVENT("event_ticker", "_override");

        private final String tickerField;
        private final String suffix;

        Level(String tickerField, String suffix) {
            this.tickerField = tickerField;
            this.suffix = suffix;
        }

        Subject subject(JsonNode json) {
            return new Subject(this, json.path(tickerField).asText(""));
        }

        Rate rate(JsonNode json) {
            JsonNode number = json.path("fee_multiplier" + suffix);
            return new Rate(
                    json.path("fee_type" + suffix).textValue(), number.isNumber() ? number.decimalValue() : null);
        }
    }

    record Subject(Level level, String ticker) {}

    record Rate(@Nullable String type, @Nullable BigDecimal multiplier) {}

    record Change(Subject subject, long atMicros, Rate rate) {}

    /** @param series that of an event, if the API gives one */
    private record Reading(Rate rate, @Nullable Subject series, long askedMicros) {}

    /** For a new connection. If the last list is old, a change may have been announced and have begun since. No list shows an event's past. */
    synchronized void forgetStaleReadings(long nowMicros) {
        Predicate<Reading> old = reading -> Math.abs(nowMicros - reading.askedMicros) >= FRESH_MICROS;
        readings.entrySet().removeIf(each -> {
            Level level = each.getKey().level;
            long sureMicros = Math.max(each.getValue().askedMicros, listedMicros.getOrDefault(level, 0L));
            boolean doubtful = nowMicros - sureMicros > FeeChanges.NOTICE_MICROS;
            if (doubtful && level == Level.SERIES) {
                awaitingList.put(each.getKey(), each.getValue());
            }
            return doubtful || old.test(each.getValue());
        });
        awaitingList.values().removeIf(old);
    }

    /** A missing node says that the API does not list the subject, which undoes no earlier reading. */
    synchronized void read(Subject subject, JsonNode json, long askedMicros) {
        Subject series =
                subject.level == Level.EVENT && json.hasNonNull("series_ticker") ? Level.SERIES.subject(json) : null;
        readings.merge(
                subject,
                new Reading(subject.level.rate(json), series, askedMicros),
                (last, next) -> json.isMissingNode() || next.askedMicros < last.askedMicros ? last : next);
    }

    /** Returns whether it is news. */
    synchronized boolean add(Change change) {
        Rate before = changes.computeIfAbsent(change.subject, first -> new TreeMap<>())
                .put(change.atMicros, change.rate);
        return !change.rate.equals(before);
    }

    /**
     * Takes a whole list of one level's changes, and returns the subjects of which it has news. A change that it lacks has been
     * withdrawn only if it is still to come.
     */
    synchronized Set<Subject> listed(Level level, Collection<Change> listed, long nowMicros) {
        Set<Subject> news = new HashSet<>();
        listedMicros.put(level, nowMicros);
        if (level == Level.SERIES) {
            awaitingList.forEach(readings::putIfAbsent);
            news.addAll(awaitingList.keySet());
            awaitingList.clear();
        }
        Set<Change> standing = Set.copyOf(listed);
        changes.forEach((subject, byTime) -> byTime.entrySet().removeIf(each -> {
            Change change = new Change(subject, each.getKey(), each.getValue());
            boolean withdrawn = subject.level == level && change.atMicros > nowMicros && !standing.contains(change);
            if (withdrawn) {
                news.add(subject);
            }
            return withdrawn || isSpent(change, nowMicros);
        }));
        changes.values().removeIf(Map::isEmpty);
        for (Change change : listed) {
            if (!isSpent(change, nowMicros) && add(change)) {
                news.add(change.subject);
            }
        }
        return news;
    }

    /** Whether every change that has begun by now, and that had the usual notice, has been listed. */
    synchronized boolean listsAreFresh(long nowMicros) {
        return listedMicros.size() == Level.values().length
                && listedMicros.values().stream().allMatch(micros -> nowMicros - micros <= FeeChanges.NOTICE_MICROS);
    }

    /** The subjects with a change after the first time, and by the second. */
    synchronized Set<Subject> changing(long afterMicros, long byMicros) {
        return changes.entrySet().stream()
                .filter(each ->
                        Objects.requireNonNullElse(each.getValue().higherKey(afterMicros), Long.MAX_VALUE) <= byMicros)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    synchronized @Nullable Subject seriesOf(Subject event) {
        Reading reading = readings.get(event);
        return reading == null ? null : reading.series;
    }

    /** Whether the event has been read, and its series too. */
    synchronized boolean knows(Subject event) {
        return readings.containsKey(Objects.requireNonNullElse(seriesOf(event), event));
    }

    /** Null if the API does not list the event, or gives no rates for its kind of fee. */
    synchronized @Nullable FeeSchedule feeAt(Subject event, long micros) {
        Rate own = rateAt(event, micros);
        Rate usual = rateAt(Objects.requireNonNullElse(seriesOf(event), event), micros);
        String type = own.type == null || own.type.isEmpty() ? usual.type : own.type;
        BigDecimal multiplier = own.multiplier == null ? usual.multiplier : own.multiplier;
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

    /** A read may be cached, so it supersedes only a change that is well before it. */
    private Rate rateAt(Subject subject, long micros) {
        Reading reading = readings.get(subject);
        NavigableMap<Long, Rate> byTime = changes.get(subject);
        Map.Entry<Long, Rate> last = byTime == null ? null : byTime.floorEntry(micros);
        if (last != null && (reading == null || last.getKey() > reading.askedMicros - READS_TRAIL_MICROS)) {
            return last.getValue();
        }
        return reading == null ? new Rate(null, null) : reading.rate;
    }

    /** Whether its subject's reading supersedes it, or else any that is made from now on will. */
    private boolean isSpent(Change change, long nowMicros) {
        Reading reading = readings.get(change.subject);
        return change.atMicros
                <= (reading == null ? nowMicros - FRESH_MICROS : reading.askedMicros - READS_TRAIL_MICROS);
    }

    static FeeSchedule schedule(long taker, long maker) {
        return new FeeSchedule(new FeeRates(taker, 0, 0), new FeeRates(maker, 0, 0), ROUND_TO_MICROS, Rounding.CASH);
    }
}
