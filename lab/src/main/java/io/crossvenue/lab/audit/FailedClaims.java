package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.BestPrices.Side;
import io.crossvenue.lab.audit.Parent.Child;
import io.crossvenue.lab.audit.PriceCheck.Miss;
import java.util.List;
import java.util.stream.Stream;

/** The size that the desk's takers claimed and did not get, because they fell short, or were rejected, lost or held up. */
final class FailedClaims {
    /** A child that took this long to reach the book was held up, even if it then filled. */
    private static final long HELD_UP_MICROS = 1_000_000;

    /** What a router adds to a trip for jitter. */
    private static final long MARGIN_MICROS = 10_000;

    /** The round trip that a router assumes until it has timed a venue. */
    private static final long GUESS_MICROS = 50_000;

    /** A shard has surely timed a venue if that has answered this many of its children within this time. */
    private static final int TIMED_TRIPS = 8;

    private static final long TIMED_WITHIN_MICROS = 2_000_000;

    private final RunFacts run;

    /** By when the child left. */
    private final Timelines<Side, Claim> claims = new Timelines<>();

    /** Children's round trips for each shard and venue, by when they ended. */
    private final Timelines<List<String>, Long> trips = new Timelines<>();

    /**
     * @param toldAt when word of the child's end left its venue, which may be never
     * @param size what the child never got
     */
    record Claim(long submittedAt, long sentAt, long toldAt, long price, long size, List<Line> fills) {
        /** What the child had not got before that time. */
        long sizeAt(long t) {
            return size
                    + fills.stream()
                            .filter(fill -> fill.t >= t)
                            .mapToLong(fill -> fill.size)
                            .sum();
        }
    }

    FailedClaims(RunFacts run) {
        this.run = run;
    }

    void add(Side side, Child child, long submittedAt, String shard) {
        boolean answered = child.answeredAt != Long.MAX_VALUE;
        if (answered) {
            trips.add(List.of(shard, side.venue()), child.answeredAt, child.answeredAt - child.sentAt());
        }
        if (child.order.ioc && (child.filled < child.size || child.arrivedAt() - child.sentAt() >= HELD_UP_MICROS)) {
            long endedAt = child.done == null ? Spans.FOR_EVER : child.done.t;
            long toldAt = answered ? Math.max(endedAt, child.answeredAt) : endedAt;
            claims.add(
                    side,
                    child.sentAt(),
                    new Claim(
                            submittedAt,
                            child.sentAt(),
                            toldAt,
                            child.order.price,
                            child.size - child.filled,
                            child.fills));
        }
    }

    /** Such a child claims its size from when it is planned. */
    void addUnsent(Outages.UnsentChild child, Line submit) {
        claims.add(
                new Side(child.venue(), submit.contract, !submit.buy),
                child.from(),
                new Claim(submit.t, child.from(), child.until(), child.price(), child.size(), List.of()));
    }

    /** The claims on the price that stood at some moment from the first time to the second. */
    Stream<Claim> standing(Miss miss, long from, long until) {
        long heardIfToldBy = from - run.venue(miss.side().venue()).roundTripMicros();
        return claims.within(miss.side(), from - lastsMicros(miss, from) + 1, until + 1)
                .filter(claim -> claim.toldAt >= heardIfToldBy)
                .filter(claim -> miss.side().reaches(claim.price, miss.best().price()));
    }

    /** A claim lapses once the feed has passed its child's arrival, which is due within two usual round trips. */
    private long lastsMicros(Miss miss, long t) {
        VenueFacts venue = run.venue(miss.side().venue());
        long arrivesWithin = 2 * (venue.roundTripMicros() + GUESS_MICROS);
        long before = t - arrivesWithin - venue.feedLagMicros();
        List<Long> recent = trips.within(
                        List.of(miss.submit().shard, miss.side().venue()), before - TIMED_WITHIN_MICROS, before)
                .sorted()
                .toList();
        if (recent.size() >= TIMED_TRIPS && !venue.wasUpsetBefore(t)) {
            long median = recent.get(recent.size() / 2) + run.outages.jitterMicros();
            long usualAtMost = 3 * median + MARGIN_MICROS;
            arrivesWithin = Math.min(arrivesWithin, 2 * usualAtMost + MARGIN_MICROS);
        }
        return arrivesWithin + venue.feedLagMicros() + run.outages.jitterMicros();
    }
}
