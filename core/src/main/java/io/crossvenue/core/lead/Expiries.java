package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Order;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/** Has orders looked at when they expire, with one timer for all, and at a pace if many expire together. Those that
 * are nearest the market then go first. */
final class Expiries {
    /** The wall clock can jump, so a long wait is made of short ones, and an expired order is looked at until it ends. */
    private static final long STEP_MICROS = 5_000_000;

    private final Proposals proposals;
    private final Time time;
    private final PacedJobs jobs;
    private final NearestFirst expired;
    private final EarlyWithdrawals early;

    private final NavigableSet<Due> queue = new TreeSet<>();
    /** Orders that were withdrawn early, or have had a look since they expired. They wait for those that still rest. */
    private final NavigableSet<Due> unhurried = new TreeSet<>();

    private final Map<Long, Due> byOrder = new HashMap<>();
    private Time.Alarm alarm = Time.Alarm.NONE;
    private long alarmNs = OrderWork.NEVER;
    private boolean expiring;
    private boolean started;

    record Due(long atMicros, long order) implements Comparable<Due> {
        @Override
        public int compareTo(Due other) {
            return atMicros == other.atMicros
                    ? Long.compare(order, other.order)
                    : Long.compare(atMicros, other.atMicros);
        }
    }

    Expiries(Proposals proposals, Time time, PacedJobs jobs, ToIntFunction<Order> distance, int shards) {
        this.proposals = proposals;
        this.time = time;
        this.jobs = jobs;
        expired = new NearestFirst(proposals, distance);
        early = new EarlyWithdrawals(proposals, time, jobs, distance, shards, queue);
    }

    /** Until now no timer is set, and the clock is not read: a standby may not know the time. */
    void start() {
        started = true;
        wakeForFirst();
        early.watch();
    }

    /** A time of 0 never comes. */
    void add(long order, long expireAtMicros) {
        if (expireAtMicros != 0) {
            enqueue(queue, new Due(expireAtMicros, order));
            if (started) {
                wakeIn(expireAtMicros - time.latestMicros());
                early.watch();
            }
        }
    }

    void remove(long order) {
        Due due = byOrder.remove(order);
        if (due != null && !queue.remove(due)) {
            unhurried.remove(due);
        }
    }

    void withdrawn(long order) {
        Due due = byOrder.get(order);
        if (due != null && queue.remove(due)) {
            unhurried.add(due);
        }
    }

    private void wakeForFirst() {
        if (!queue.isEmpty()) {
            wakeIn(queue.first().atMicros - time.latestMicros());
        }
        if (!unhurried.isEmpty()) {
            wakeIn(unhurried.first().atMicros - time.wallMicros());
        }
    }

    private void enqueue(NavigableSet<Due> into, Due due) {
        into.add(due);
        byOrder.put(due.order, due);
    }

    private void wakeIn(long delayMicros) {
        long delayNs = Math.max(0, Math.min(STEP_MICROS, delayMicros)) * 1_000;
        long dueNs = time.nowNs() + delayNs;
        if (!expiring && (alarmNs == OrderWork.NEVER || dueNs - alarmNs < 0)) {
            alarm.cancel();
            alarmNs = dueNs;
            alarm = time.after(delayNs, () -> {
                alarmNs = OrderWork.NEVER;
                expiring = true;
                jobs.run(this::expireNext);
            });
        }
    }

    private void expire(long order, long wallMicros) {
        if (byOrder.containsKey(order)) {
            // While the clocks disagree it is only withdrawn, and may be back at a venue by its true time.
            long expireAtMicros = proposals.order(order).terms().expireAtMicros();
            long nextLookMicros =
                    Math.min(wallMicros + STEP_MICROS, expireAtMicros > wallMicros ? expireAtMicros : Long.MAX_VALUE);
            enqueue(unhurried, new Due(nextLookMicros, order));
            jobs.attend(order);
        }
    }

    private boolean expireNext() {
        long now = time.wallMicros();
        Due first = queue.isEmpty() ? null : queue.first();
        if (first != null && first.atMicros <= time.latestMicros()) {
            queue.remove(first);
            if (!expired.keep(first.order)) {
                expire(first.order, now);
            }
            return true;
        }
        if (!expired.isEmpty()) {
            expire(expired.take(), now);
            return true;
        }
        Due idle = unhurried.isEmpty() ? null : unhurried.first();
        if (idle != null && idle.atMicros <= now) {
            unhurried.remove(idle);
            expire(idle.order, now);
            return true;
        }
        expiring = false;
        wakeForFirst();
        return false;
    }
}
