package io.crossvenue.lab.audit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a venue's record says of the venue itself: what it guarantees, and when it was in trouble. */
final class VenueFacts {
    boolean accountsApart;

    /** How long a router may take to be back at work with a venue: to dial, to log on and to ask again. */
    private static final long RETURN_MICROS = 3_000_000;

    private static final long SECOND_MICROS = 1_000_000;

    /** A router sends no children to a venue that has ignored this many messages for this long. */
    static final int SILENCE_MESSAGES = 20;

    static final long SILENCE_MICROS = 100_000;

    /** When it took no orders or cancels, or had only just begun to again. */
    final Spans away = new Spans();

    /** The same, and also when its feed was broken, its terms had just changed, or it was near its message limit. */
    final Spans unsteady = new Spans();

    /** When it was reading messages and answering no new child. */
    final Spans silent = new Spans();

    /** When a query may have had to wait its turn. */
    final Spans shortOfQueries = new Spans();

    private final Deque<Long> messages = new ArrayDeque<>();
    private final Deque<Long> queries = new ArrayDeque<>();
    private final NavigableMap<Long, Long> statusLagsSince = new TreeMap<>();
    /** It answers "not found" for an order that it has rejected, so nobody who missed the reject can tell that from a lost order. */
    boolean forgetsRejects;

    /** The desk's free cash there, by when the venue reported it. It is empty if the venue takes any order. */
    final NavigableMap<Long, Long> freeCash = new TreeMap<>();

    private String finality = "";
    private boolean exactExpiry;
    private boolean anyExpiry;
    private boolean fractional;
    private long feedLagMicros;
    private long statusLagMicros;
    private long roundTripMicros;
    private long limitPerSec = Long.MAX_VALUE;
    private long highestLimitPerSec;
    private long awaySince = Line.NEVER;
    private long frozenSince = Line.NEVER;
    private long firstUpsetAt = Spans.FOR_EVER;
    private long lastLineAt = Line.NEVER;
    private int ignored;
    private long ignoredSince;

    void saw(long t) {
        lastLineAt = t;
    }

    void traded(long size) {
        fractional |= size % Line.CONTRACT != 0;
    }

    /** The least size that it trades in, by its own word or its fills. */
    long sizeStep() {
        return fractional ? 1 : Line.CONTRACT;
    }

    void started(long t) {
        if (lastLineAt != Line.NEVER) {
            wasAway(lastLineAt, t);
        }
    }

    /** The account of a child that other customers may trade with; else empty. */
    String meetsAs(Line child) {
        return accountsApart ? child.account : "";
    }

    void state(LineFields fields) {
        accountsApart = fields.flag("accountsApart", false);
        long t = fields.whole("t", 0);
        finality = fields.oneOf("finality", List.of("ordered", "deadline", "none"));
        String expiry = fields.oneOf("expiry", List.of("none", "exact", "seconds"));
        forgetsRejects = fields.flag("forgetsRejects", false);
        fractional |= fields.flag("fractional", false);
        exactExpiry = expiry.equals("exact");
        anyExpiry = !expiry.equals("none");
        feedLagMicros = Math.max(feedLagMicros, fields.wholeOr("feedLagMicros", 0));
        long statusLag = fields.wholeOr("statusLagMicros", 0);
        statusLagMicros = Math.max(statusLagMicros, statusLag);
        statusLagsSince.put(t, statusLag);
        roundTripMicros = Math.max(roundTripMicros, fields.wholeOr("roundTripMicros", 0));
        limitPerSec = fields.wholeOr("limitPerSec", Long.MAX_VALUE);
        highestLimitPerSec = Math.max(highestLimitPerSec, limitPerSec);
        if (lastLineAt != Line.NEVER) {
            upset(t);
        }
        endTroubles(t);
        awaySince = fields.flag("away", false) ? t : Line.NEVER;
        frozenSince = fields.flag("feedFrozen", false) ? t : Line.NEVER;
    }

    /** Each shard keeps to its own share of the limit, and keeps a part of that for cancels. */
    void tookMessage(long t, long shards) {
        if (ignored++ == 0) {
            ignoredSince = t;
        }
        if (2 * shards * inLastSecond(messages, t) >= limitPerSec) {
            unsteady.add(t, t + SECOND_MICROS);
        }
    }

    void answered(long t) {
        if (ignored >= SILENCE_MESSAGES) {
            silent.add(ignoredSince + SILENCE_MICROS, t);
        }
        ignored = 0;
    }

    /** Children that are stuck must share a quarter of a shard's queries. */
    void tookQuery(long t, long shards) {
        if (5 * shards * inLastSecond(queries, t) >= limitPerSec) {
            shortOfQueries.add(t, t + SECOND_MICROS);
        }
    }

    /** The time between one shard's queries when it sends all that it may. It is 0 if there is no limit. */
    long queryGapMicros(long shards) {
        return shards * SECOND_MICROS / Math.max(1, highestLimitPerSec);
    }

    private static int inLastSecond(Deque<Long> times, long t) {
        times.add(t);
        while (times.element() <= t - SECOND_MICROS) {
            times.remove();
        }
        return times.size();
    }

    /** A venue that has lowered its limit without a word refuses cancels too. Under its usual one, that is the router's doing. */
    void refusedForRate(long t) {
        if (limitPerSec < highestLimitPerSec) {
            wasAway(t, t);
        }
    }

    /** The simulator has stalled it, too briefly to end a connection. So no router needs time to return. */
    void stalled(long from, long until) {
        upset(from);
        away.add(from, until);
        unsteady.add(from, until + RETURN_MICROS);
    }

    void upset(long t) {
        firstUpsetAt = Math.min(firstUpsetAt, t);
        unsteady.add(t, t + RETURN_MICROS);
    }

    /** If so, a router may still be going by round trips that were slower than the present ones. */
    boolean wasUpsetBefore(long t) {
        return firstUpsetAt < t;
    }

    /** Call it too at the record's end, with {@link Spans#FOR_EVER}. */
    void endTroubles(long t) {
        if (awaySince != Line.NEVER) {
            wasAway(awaySince, t);
        }
        if (frozenSince != Line.NEVER) {
            unsteady.add(frozenSince, t + RETURN_MICROS);
        }
    }

    /** Whether its "not found" proves nothing. A record of 0.3.0 does not say, and then the run's word counts. */
    boolean lacksFinality(RunFacts run) {
        return finality.isEmpty() ? run.mayPause() : finality.equals("none");
    }

    /** Whether it can be told to refuse a child that arrives late. */
    boolean stopsLateArrivals() {
        return exactExpiry || hasDeadlines();
    }

    boolean hasDeadlines() {
        return finality.equals("deadline");
    }

    boolean takesExpiries() {
        return anyExpiry;
    }

    /** How long until a request is sent again, if it was refused or its answer was kept back. */
    long retryMicros() {
        return SECOND_MICROS + roundTripMicros;
    }

    /** How long after an event a query can bring news of it. */
    long answerMicros() {
        return statusLagMicros + roundTripMicros;
    }

    /** How far its answers lagged at that time. An ordered venue's never do, whatever its setting. */
    long statusLagAt(long t) {
        Map.Entry<Long, Long> inForce = statusLagsSince.floorEntry(t);
        return finality.equals("ordered") || inForce == null ? 0 : inForce.getValue();
    }

    /** The most that its settings have allowed for. */
    long roundTripMicros() {
        return roundTripMicros;
    }

    /** The most that it has been. */
    long feedLagMicros() {
        return feedLagMicros;
    }

    private void wasAway(long from, long until) {
        away.add(from, until + RETURN_MICROS);
        unsteady.add(from, until + RETURN_MICROS);
    }
}
