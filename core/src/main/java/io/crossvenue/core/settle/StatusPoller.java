package io.crossvenue.core.settle;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes after one venue's unsettled children with cancels and queries, until each has been settled. Both may repeat, and
 * nothing here concludes anything from an answer or from the lack of one.
 */
final class StatusPoller {
    private static final long SWEEP_EVERY_NS = 200 * Time.MILLIS;
    private static final long SWEEP_AGE_NS = 2_000 * Time.MILLIS;
    private static final int SWEPT_PER_TURN = 500;
    private static final long DOUBT_AGE_NS = 500 * Time.MILLIS;

    /** How seldom the order of a stuck child is looked at while its query cannot leave. */
    private static final long SLEEP_NS = 5_000 * Time.MILLIS;

    final VenueTiming timing = new VenueTiming();
    final VenueHealth health;
    final ChildOutcomes outcomes;
    final MessageScheduler scheduler;

    private final Time time;
    private final QueryTiming queryTiming;
    private final QueryPace pace;
    private final Gateway.Listener listener;

    /** Least recently heard of first. */
    private Map<String, ChildWatch> watches = new LinkedHashMap<>();

    /** Those of the watches that need an answer. */
    private final Set<ChildWatch> waiting = new LinkedHashSet<>();

    private @Nullable VenueConnection session;
    private long nextQueryId;
    private boolean sweeping;
    private Time.Alarm logonOverdue = Time.Alarm.NONE;

    StatusPoller(
            VenueTerms venue,
            int shards,
            long term,
            Time time,
            QueryTiming queryTiming,
            QueryPace pace,
            Gateway.Listener listener) {
        this.time = time;
        this.queryTiming = queryTiming;
        this.pace = pace;
        this.listener = listener;
        health = new VenueHealth(time, timing);
        outcomes = new ChildOutcomes(time, timing);
        scheduler = new MessageScheduler(time, venue, shards, health, this::sendCancel, this::sendQuery);
        // An answer to an earlier leader's query can then never pass for an answer to ours.
        nextQueryId = (term << 36) + 1;
    }

    /** The connection that is logged on, if any. */
    @Nullable
    VenueConnection session() {
        return session;
    }

    /** Without a connection, nothing is guaranteed. */
    Guarantees guarantees() {
        return session == null ? Guarantees.NONE : session.guarantees();
    }

    @Nullable
    ChildWatch watch(String childId) {
        return watches.get(childId);
    }

    Stream<String> waitingChildIds() {
        return waiting.stream().map(watch -> watch.venueOrder.childId());
    }

    int watched() {
        return watches.size();
    }

    /** Nothing is said of the child until it has been {@link #written}. */
    void proposed(ChildWatch watch) {
        watches.put(watch.venueOrder.childId(), watch);
        scheduler.childProposed(watch);
    }

    void written(ChildWatch watch) {
        watch.writtenNs = time.nowNs();
        scheduler.childWritten(watch);
        health.sent();
        outcomes.written(watch);
        pace.childSent();
        boolean hurried = watch.parentAgeNs >= 0 && scheduler.roomToSpare();
        await(watch, queryTiming.firstAskNs(timing, hurried ? pace.spareNs(watch.parentAgeNs) : QueryTiming.NO_HURRY));
    }

    void inherited(ChildWatch watch) {
        if (watches.putIfAbsent(watch.venueOrder.childId(), watch) == null) {
            await(watch, Gateway.STUCK_NS);
        }
    }

    /** They count as waiting only if the logon fails, which saves a timer for each. */
    void inherited(QuietChildren quiet) {
        Invariant.check(watches.isEmpty(), "a standby's children would replace others");
        watches = quiet.watches;
        long sinceNs = time.nowNs();
        logonOverdue = time.after(Gateway.STUCK_NS, () -> {
            Iterator<ChildWatch> all = List.copyOf(watches.values()).iterator();
            time.inSlices(() -> session == null && all.hasNext() && stuckSince(all.next(), sinceNs));
        });
    }

    private boolean stuckSince(ChildWatch watch, long sinceNs) {
        if (watch.waitingSinceNs == ChildWatch.NEVER && watch.equals(watches.get(watch.venueOrder.childId()))) {
            watch.waitingSinceNs = sinceNs;
            waiting.add(watch);
            askNow(watch);
        }
        return true;
    }

    /** The venue has told of the child, which the ledger now holds like this. */
    void heard(ChildWatch watch, Child child, boolean answer, Finality finality) {
        boolean justArrived = !watch.acknowledged;
        if (justArrived) {
            outcomes.answered(watch, child.state() == ChildState.REJECTED);
        }
        watch.follow(child);
        watch.heardNs = time.nowNs();
        watch.doubted = child.itemised() < child.filled();
        if (child.settled()) {
            forget(child.id());
        } else if (watch.quiet()) {
            stopWaiting(watch);
        } else if (watch.cancelCommitted && !watch.ended && (answer || justArrived)) {
            cancelAgain(watch, justArrived && finality != Finality.ORDERED);
        } else if (watch.waitingSinceNs == ChildWatch.NEVER) {
            await(watch, overdueNs());
        } else if (watch.ended) {
            listener.count(RoutingEvent.END_BEFORE_FILLS);
        }
    }

    /** The child's cancel has committed. */
    void cancel(ChildWatch watch) {
        watch.cancelCommitted = true;
        if (!watch.equals(watches.get(watch.venueOrder.childId())) || watch.ended) {
            return;
        }
        if (session != null) {
            scheduler.cancel(watch);
        } else if (watch.waitingSinceNs == ChildWatch.NEVER) {
            await(watch, Gateway.STUCK_NS); // A standby's child, before the first logon, which sends the cancel.
        }
    }

    /** The answer so far has left some of the child's fills out. The next query follows once it has all come. */
    void readOn(ChildWatch watch) {
        if (watch.doubted) {
            await(watch, overdueNs());
        }
    }

    void doubt(String childId) {
        ChildWatch watch = watches.get(childId);
        if (watch != null && watch.quiet() && time.nowNs() - watch.heardNs > DOUBT_AGE_NS) {
            listener.count(RoutingEvent.FILL_SUSPECTED_FROM_FEED);
            watch.doubted = true;
            await(watch, overdueNs());
        }
    }

    void forget(String childId) {
        ChildWatch watch = watches.remove(childId);
        if (watch != null) {
            waiting.remove(watch);
            watch.alarm.cancel();
            scheduler.forget(watch);
        }
        if (watches.isEmpty()) {
            health.idle();
        }
    }

    /** Reports may have been missed, so every child is asked about. */
    void connected(VenueConnection connection) {
        session = connection;
        logonOverdue.cancel();
        health.connected();
        List<ChildWatch> written =
                watches.values().stream().filter(watch -> watch.boundTo == null).toList();
        written.stream().filter(watch -> watch.cancelCommitted && !watch.ended).forEach(scheduler::cancel);
        written.stream().filter(watch -> !watch.quiet()).forEach(this::askNow);
        sweepFrom(written.stream().filter(ChildWatch::quiet).toList().iterator(), connection);
    }

    /** In slices, because a standing book can have a great many. */
    private void sweepFrom(Iterator<ChildWatch> quiet, VenueConnection connection) {
        for (int swept = 0; swept < SWEPT_PER_TURN && quiet.hasNext(); swept++) {
            ChildWatch watch = quiet.next();
            if (watch.quiet() && watch.equals(watches.get(watch.venueOrder.childId()))) {
                stopWaiting(watch);
                scheduler.sweep(watch);
            }
        }
        if (quiet.hasNext()) {
            time.after(0, () -> {
                if (connection.equals(session)) {
                    sweepFrom(quiet, connection);
                }
            });
        }
    }

    void disconnected() {
        session = null;
        health.disconnected();
        scheduler.clear();
        for (ChildWatch watch : watches.values()) {
            if (watch.boundTo == null && watch.waitingSinceNs == ChildWatch.NEVER) {
                await(watch, Gateway.STUCK_NS);
            }
        }
    }

    void askNow(ChildWatch watch) {
        watch.asleep = false;
        if (session != null) {
            scheduler.ask(watch);
        }
        long untilStuckNs = Gateway.STUCK_NS - Math.max(0, watch.waitedNs(time.nowNs()));
        if (untilStuckNs <= 0) {
            listener.waitChanged(watch.order);
        }
        watch.asleep = session == null || scheduler.waitsToAsk(watch);
        if (watch.asleep) {
            await(watch, untilStuckNs > 0 ? untilStuckNs : SLEEP_NS);
        } else {
            await(watch, queryTiming.askAgainNs(timing, watch.asked));
        }
    }

    long newQueryId() {
        health.asked(nextQueryId);
        return nextQueryId++;
    }

    /** Sends one query that no watch waits for, once there is room, and learns from its id where its fills start. With no connection it does nothing. */
    void askAside(VenueOrder child, LongUnaryOperator afterSize) {
        VenueConnection current = session;
        if (current != null) {
            scheduler.askAside(child, () -> {
                long queryId = newQueryId();
                current.query(child, queryId, afterSize.applyAsLong(queryId));
            });
        }
    }

    /** The child still works. Our cancel overtook it, or was refused or lost, unless this news is simply older. */
    private void cancelAgain(ChildWatch watch, boolean mayHaveOvertaken) {
        boolean overdue = watch.cancelSentNs != ChildWatch.NEVER
                && time.nowNs() - watch.cancelSentNs > timing.roundTripNs(0.9) + timing.statusLagNs();
        if (overdue || mayHaveOvertaken) {
            listener.count(RoutingEvent.CANCEL_REPEATED);
            scheduler.cancel(watch);
        }
    }

    private void sendCancel(ChildWatch watch) {
        Invariant.check(watch.cancelCommitted, "a cancel would leave before its entry has committed");
        watch.cancelSentNs = time.nowNs();
        health.sent();
        Objects.requireNonNull(session).cancel(watch.venueOrder);
        if (watch.waitingSinceNs == ChildWatch.NEVER) {
            await(watch, overdueNs());
        }
    }

    private void sendQuery(ChildWatch watch) {
        Invariant.check(watch.boundTo == null, "a query would overtake its child");
        watch.lastQueryId = newQueryId();
        watch.lastQueryNs = time.nowNs();
        watch.firstQueryId = Math.min(watch.firstQueryId, watch.lastQueryId);
        watch.asked++;
        if (watch.parentAgeNs >= 0) {
            pace.asked();
        }
        health.sent();
        Objects.requireNonNull(session).query(watch.venueOrder, watch.lastQueryId, watch.fills.ask(watch.lastQueryId));
        if (watch.waitingSinceNs == ChildWatch.NEVER) {
            watch.doubted = true;
            await(watch, queryTiming.firstAskNs(timing, QueryTiming.NO_HURRY));
        } else if (watch.asleep) {
            await(watch, queryTiming.askAgainNs(timing, watch.asked));
        }
        watch.asleep = false;
    }

    /** How long to wait for a report that should come within a round trip. */
    private long overdueNs() {
        return queryTiming.firstAskNs(timing, 2 * timing.roundTripNs(0.9) + timing.statusLagNs());
    }

    /** Notes that the child needs an answer, and asks for one after the delay. */
    private void await(ChildWatch watch, long delayNs) {
        long now = time.nowNs();
        if (watch.waitingSinceNs == ChildWatch.NEVER) {
            watch.waitingSinceNs = now;
            waiting.add(watch);
        }
        watch.alarm.cancel();
        watch.alarm = time.after(delayNs, () -> askNow(watch));
    }

    private void stopWaiting(ChildWatch watch) {
        if (watch.waitingSinceNs != ChildWatch.NEVER) {
            listener.waitChanged(watch.order);
        }
        watch.waitingSinceNs = ChildWatch.NEVER;
        watch.asked = 0;
        forget(watch.venueOrder.childId());
        watches.put(watch.venueOrder.childId(), watch);
        if (!sweeping) {
            sweeping = true;
            time.after(SWEEP_EVERY_NS, this::sweep);
        }
    }

    /** A resting child's fill can be lost with no sign of it, so each is asked about in turn. */
    private void sweep() {
        watches.values().stream()
                .filter(ChildWatch::quiet)
                .findFirst()
                .filter(watch -> session != null && time.nowNs() - watch.heardNs > SWEEP_AGE_NS)
                .ifPresent(scheduler::sweep);
        sweeping = !watches.isEmpty();
        if (sweeping) {
            time.after(SWEEP_EVERY_NS, this::sweep);
        }
    }
}
