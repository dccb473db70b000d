package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.jobs.PacedJobs;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has orders looked at when they expire, at a pace if many expire together. Those with a child that only a cancel will end
 * go first, and of those the nearest to the market.
 */
public final class Expiries {
    /** The wall clock can jump, so a long wait is made of short ones, and an expired order is looked at until it ends. */
    private static final long STEP_MICROS = 5_000_000;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    private final NearestFirst expired;
    private final EarlyWithdrawals early;
    private final DistantCancels distant;
    private final Timetable toCancel;

    /** Orders that rest nowhere, whose venues have their expiry, or that have had a look since they expired. */
    private final Timetable unhurried;

    private final Map<Long, Due> byOrder = new HashMap<>();
    private boolean started;

    /** @param cancels the venue of each child that must be sent a cancel */
    record Due(long atMicros, long order, List<String> cancels) implements Comparable<Due> {
        @Override
        public int compareTo(Due other) {
            return atMicros == other.atMicros
                    ? Long.compare(order, other.order)
                    : Long.compare(atMicros, other.atMicros);
        }
    }

    public Expiries(
            Proposals proposals, Liquidity liquidity, Time time, Decisions decisions, ToIntFunction<Order> distance) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
        toCancel = new Timetable(
                decisions.endings, () -> time.latestMicros() + VenueExpiry.CANCEL_AHEAD_MICROS, this::cancelNext);
        unhurried = new Timetable(decisions.closings, time::wallMicros, this::closeNext);
        expired = new NearestFirst(proposals, distance);
        early = new EarlyWithdrawals(
                proposals, liquidity, time, decisions, distance, toCancel.queue, () -> toCancel.cancels);
        distant = new DistantCancels(proposals, liquidity, time, decisions, toCancel.queue);
    }

    /** Until now no timer is set, and the clock is not read: a standby may not know the time. */
    public void start() {
        started = true;
        wake();
    }

    public void follow(Order order) {
        long atMicros = order.terms().expireAtMicros();
        if (atMicros == 0) {
            return;
        }
        early.follow(order);
        Due old = byOrder.get(order.number());
        List<String> cancels = order.stop() == null ? cancelsOf(order, order.hold()) : List.of();
        if (order.isFinal()) {
            remove(order.number());
        } else if (old == null || (old.atMicros == atMicros && !old.cancels.equals(cancels))) {
            put(new Due(atMicros, order.number(), cancels));
        }
    }

    /** The venue of each live child that only a cancel will end, and that this hold does not withdraw. */
    static List<String> cancelsOf(Order order, @Nullable Hold hold) {
        List<String> venues = new ArrayList<>(1);
        for (Child child : order.unsettledChildren()) {
            if (child.intent().resting()
                    && !child.intent().expiresInTime()
                    && !Hold.withdraws(hold, child.intent())
                    && !child.state().ended()) {
                venues.add(child.venue());
            }
        }
        return List.copyOf(venues);
    }

    private void put(Due due) {
        remove(due.order);
        byOrder.put(due.order, due);
        timetableOf(due).add(due);
        if (started) {
            wake();
        }
    }

    private void remove(long order) {
        Due due = byOrder.remove(order);
        if (due != null) {
            timetableOf(due).remove(due);
        }
    }

    private Timetable timetableOf(Due due) {
        return due.cancels.isEmpty() ? unhurried : toCancel;
    }

    private void wake() {
        toCancel.wake();
        if (!toCancel.working && !toCancel.hasDue()) {
            unhurried.wake();
        }
        early.watch();
        distant.watch();
    }

    private boolean cancelNext() {
        Due first = toCancel.takeDue();
        if (first == null && expired.isEmpty()) {
            return false;
        } else if (first == null) {
            expire(expired.take(), toCancel.jobs);
        } else if (!expired.keep(first.order)) {
            expire(first.order, toCancel.jobs);
        }
        distant.timeTheCommit();
        return true;
    }

    private boolean closeNext() {
        Due first = toCancel.working || toCancel.hasDue() ? null : unhurried.takeDue();
        if (first != null) {
            expire(first.order, unhurried.jobs);
        }
        return first != null;
    }

    private void expire(long order, PacedJobs jobs) {
        if (byOrder.containsKey(order)) {
            // While the clocks disagree it is only withdrawn, and may be back at a venue by its true time.
            long now = time.wallMicros();
            long expireAtMicros = proposals.order(order).terms().expireAtMicros();
            put(new Due(
                    Math.min(now + STEP_MICROS, expireAtMicros > now ? expireAtMicros : Long.MAX_VALUE),
                    order,
                    List.of()));
            jobs.attend(order);
            for (Child child : proposals.order(order).unsettledChildren()) {
                liquidity.gateway(child).collectExpiry(child.id());
            }
        }
    }

    /** Orders by their time, with one timer for all, which starts a job. */
    private final class Timetable {
        /** An alarm that would be later than this was set before the clock stepped forward. */
        private static final long SLIP_NS = 50 * Time.MILLIS;

        final NavigableSet<Due> queue = new TreeSet<>();
        final PacedJobs jobs;
        private final LongSupplier clock;
        private final BooleanSupplier step;
        private Time.Alarm alarm = Time.Alarm.NONE;
        private long alarmMicros = Long.MAX_VALUE;
        private long alarmNs;
        boolean working;
        /** Of all the orders in the queue. */
        int cancels;

        Timetable(PacedJobs jobs, LongSupplier clock, BooleanSupplier step) {
            this.clock = clock;
            this.jobs = jobs;
            this.step = step;
        }

        void add(Due due) {
            queue.add(due);
            cancels += due.cancels.size();
        }

        void remove(Due due) {
            cancels -= queue.remove(due) ? due.cancels.size() : 0;
        }

        boolean hasDue() {
            return !queue.isEmpty() && queue.first().atMicros <= clock.getAsLong();
        }

        @Nullable
        Due takeDue() {
            Due first = hasDue() ? queue.first() : null;
            if (first != null) {
                remove(first);
            }
            return first;
        }

        void wake() {
            if (working || queue.isEmpty()) {
                return;
            }
            long firstMicros = queue.first().atMicros;
            long waitNs = Math.max(0, Math.min(STEP_MICROS, firstMicros - clock.getAsLong())) * 1_000;
            long dueNs = time.nowNs() + waitNs;
            if (firstMicros < alarmMicros || alarmNs - dueNs > SLIP_NS) {
                alarmMicros = firstMicros;
                alarmNs = dueNs;
                alarm.cancel();
                alarm = time.after(waitNs, this::work);
            }
        }

        private void work() {
            alarmMicros = Long.MAX_VALUE;
            working = true;
            jobs.run(() -> {
                working = step.getAsBoolean();
                if (!working) {
                    Expiries.this.wake();
                }
                return working;
            });
        }
    }
}
