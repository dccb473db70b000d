package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;

/** What a gateway has learned of its venue's clock and delays. It steers when we ask, and never what an answer proves. */
public final class VenueTiming {
    private static final long ROUND_TRIP_GUESS_NS = 50 * Time.MILLIS;
    private static final long JITTER_NS = 10 * Time.MILLIS;
    private static final long CLOCK_WINDOW_NS = 5_000 * Time.MILLIS;

    /** Only an answer corrects the lag, so no lag may put the next query off for long. */
    private static final long STATUS_LAG_MAX_MICROS = 5_000_000;

    /** Commits vary more than a few samples show. */
    private static final long COMMIT_LEAST_NS = 10 * Time.MILLIS;

    private static final long TRIP_LEAST_NS = 3 * Time.MILLIS;

    /** Queries may stay slow after orders have become quick, so old trips must not keep every child from a venue. */
    private static final long TRIPS_BIND_NS = 60_000 * Time.MILLIS;

    /** It may need a connection and TLS first. */
    private static final int TRIPS_IN_A_LOGON_MAX = 5;

    private Quantiles roundTrips = new Quantiles(ROUND_TRIP_GUESS_NS);
    final Allowance commit = new Allowance(COMMIT_LEAST_NS, COMMIT_LEAST_NS);
    /** Only children's trips set it, since queries may be quick on a venue whose orders are all slow. */
    final Allowance childsTrip = new Allowance(ROUND_TRIP_GUESS_NS * 5 / 4, TRIP_LEAST_NS);

    private final Allowance anyTrip = new Allowance(ROUND_TRIP_GUESS_NS * 5 / 4, TRIP_LEAST_NS);

    final RecentTrips recent = new RecentTrips();
    private long lastTripNs;
    private long bestTripNs = Long.MAX_VALUE;
    private long bestPageNs = Long.MAX_VALUE;
    private long lastPageNs = Long.MAX_VALUE;
    private long pageBeforeNs = Long.MAX_VALUE;
    private long logonNs = ROUND_TRIP_GUESS_NS;
    private long lastTripEndedNs;
    private boolean paidAround;
    private long statusLagNs;
    private long offsetMicros = Long.MIN_VALUE;
    private long earlierOffsetMicros = Long.MIN_VALUE;
    private long windowStartNs;

    /** The least and the most that a round trip is likely to take. */
    public record LikelyTrip(long leastNs, long mostNs) {
        static LikelyTrip of(long ns) {
            return new LikelyTrip(ns, ns);
        }
    }

    public long roundTripNs(double quantile) {
        return roundTrips.at(quantile);
    }

    /** The 90th percentile, unless that is so far above the median that it measures held-up replies, not the trip. */
    public long usualRoundTripNs() {
        return Math.min(roundTrips.at(0.9), 3 * roundTrips.at(0.5) + JITTER_NS);
    }

    /**
     * The next round trip, going by the last few. One quick reply shows that a slow spell is over. With no recent trip, it
     * lies between the last one and the pages of lists. The logon stands in for those that are lacking.
     */
    public LikelyTrip likelyTrip(long nowNs) {
        long recentNs = recent.medianNs(nowNs);
        if (recentNs > 0) {
            return LikelyTrip.of(Math.min(lastTripNs, recentNs));
        }
        boolean timed = bestTripNs != Long.MAX_VALUE;
        if (bestPageNs == Long.MAX_VALUE) {
            return timed ? LikelyTrip.of(lastTripNs) : new LikelyTrip(logonNs / TRIPS_IN_A_LOGON_MAX, logonNs);
        }
        long pageNs = Math.min(lastPageNs, pageBeforeNs);
        return timed
                ? new LikelyTrip(Math.min(lastTripNs, pageNs), Math.max(lastTripNs, pageNs))
                : new LikelyTrip(Math.min(logonNs, pageNs), pageNs);
    }

    /** From dialling to the venue's answer. */
    public void loggedOn(long tookNs) {
        logonNs = tookNs;
    }

    /** The usual round trip, but at least the quickest reply so far: a quiet venue's first few trips take seconds to gather. */
    long cautiousRoundTripNs() {
        long quickestNs = Math.min(bestTripNs, bestPageNs);
        return Math.max(usualRoundTripNs(), quickestNs == Long.MAX_VALUE ? 0 : quickestNs);
    }

    /** A page may be slow for its size, so it is not counted among the trips. It is often a new leader's only reply. */
    void paged(long tookNs) {
        bestPageNs = Math.min(bestPageNs, tookNs);
        pageBeforeNs = lastPageNs;
        lastPageNs = tookNs;
    }

    /** A round trip that few beat, so that one stall does not make the venue seem far. It is 0 if none is known. */
    long quickRoundTripNs(long nowNs) {
        return nowNs - lastTripEndedNs < TRIPS_BIND_NS && roundTrips.measured()
                ? Math.min(lastTripNs, roundTrips.at(0.1))
                : 0;
    }

    /** An order has paid for speed. If that was to avoid this venue, no child will show when it is quick again. */
    public void paidAround() {
        paidAround = true;
    }

    /** The trip for which orders may be passing the venue over. Those that pay for speed can go by a single slow one. */
    long tripToBeatNs(long nowNs) {
        return Math.max(quickRoundTripNs(nowNs), paidAround ? Math.min(lastTripNs, recent.medianNs(nowNs)) : 0);
    }

    /** Whether nothing has been timed for that long, and the venue may well be quicker than it last was. */
    boolean slowAndQuiet(long nowNs, long forNs) {
        long tripNs = tripToBeatNs(nowNs);
        return nowNs - lastTripEndedNs >= forNs && (tripNs > ROUND_TRIP_GUESS_NS || tripNs - JITTER_NS > bestTripNs);
    }

    /** A venue may answer queries more slowly than orders, so this can only make it seem nearer. */
    void probed(long tookNs) {
        lastTripNs = Math.min(lastTripNs, tookNs);
        paidAround = false;
    }

    /** How far behind its engine the venue's status answers are. */
    public long statusLagNs() {
        return statusLagNs;
    }

    public boolean knowsClock() {
        return offsetMicros != Long.MIN_VALUE;
    }

    /** The venue's clock, less the quickest recent trip from it. */
    long venueMicros(long nowNs) {
        return nowNs / 1_000 + Math.max(offsetMicros, earlierOffsetMicros);
    }

    void stamped(long venueMicros, long nowNs) {
        if (nowNs - windowStartNs > CLOCK_WINDOW_NS) {
            earlierOffsetMicros = offsetMicros;
            offsetMicros = Long.MIN_VALUE;
            windowStartNs = nowNs;
        }
        offsetMicros = Math.max(offsetMicros, venueMicros - nowNs / 1_000);
    }

    void roundTrip(long sentNs, long nowNs) {
        recent.add(sentNs, nowNs);
        lastTripNs = nowNs - sentNs;
        lastTripEndedNs = nowNs;
        paidAround = false;
        bestTripNs = Math.min(bestTripNs, lastTripNs);
        replied(sentNs, nowNs);
        roundTrip(nowNs - sentNs);
    }

    void roundTrip(long ns) {
        roundTrips.add(ns);
    }

    /** If the venue has turned slower for good, its old trips are dropped, since new ones could take minutes to outweigh them. */
    void replied(long sentNs, long nowNs) {
        if (anyTrip.observe(sentNs, nowNs)) {
            roundTrips = new Quantiles(nowNs - sentNs);
        }
    }

    void answered(long atMicros, long asOfMicros) {
        statusLagNs = Math.min(Math.max(0, atMicros - asOfMicros), STATUS_LAG_MAX_MICROS) * 1_000;
    }
}
