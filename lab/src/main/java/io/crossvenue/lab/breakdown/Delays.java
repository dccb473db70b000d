package io.crossvenue.lab.breakdown;

import io.crossvenue.lab.audit.OrderTrace;
import io.crossvenue.lab.audit.Spans;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides an order's time among its causes.
 *
 * <p>The records do not show why an order had no child at a venue, so that time is divided by estimate. It first counts
 * as the leader's queue, for as long as a new order on the shard then took to be acknowledged. The rest is a wait for
 * other orders while one of them had a child out on the same contract and side, and otherwise a wait for size.
 */
final class Delays {
    enum Cause {
        REFUSED("refused"),
        FAILOVER("failover"),
        QUEUE("leader's queue"),
        OTHERS("other orders"),
        SIZE("awaiting size"),
        TRIPS("venue trips"),
        FAULT("venue fault");

        final String label;

        Cause(String label) {
            this.label = label;
        }
    }

    /** For each shard, by when an order was due: how long it took to be acknowledged. */
    private final Map<String, NavigableMap<Long, Long>> timesToAck = new HashMap<>();

    private final Map<String, Spans> failovers = new HashMap<>();
    private final Map<String, Spans> childrenOut = new HashMap<>();

    Delays(List<OrderTrace> orders, LeaderHistory leaders) {
        for (OrderTrace order : orders) {
            if (order.acknowledged()) {
                timesToAck(order.shard()).put(order.dueAt(), order.ackedAt() - order.dueAt());
            }
            order.trips().forEach(trip -> spans(childrenOut, order.book()).add(trip.readAt(), trip.answeredAt()));
        }
        timesToAck.forEach((shard, times) -> {
            long[] acks = times.entrySet().stream()
                    .mapToLong(order -> order.getKey() + order.getValue())
                    .sorted()
                    .toArray();
            for (long election : leaders.elections(shard)) {
                for (int i = 1; i < acks.length; i++) {
                    if (acks[i - 1] <= election && election < acks[i]) {
                        spans(failovers, shard).add(acks[i - 1], acks[i]);
                    }
                }
            }
        });
    }

    /** In microseconds, which add up to its time to done. */
    Map<Cause, Long> of(OrderTrace order) {
        Map<Cause, Long> times = new EnumMap<>(Cause.class);
        if (!order.acknowledged()) {
            times.put(Cause.REFUSED, order.doneAt() - order.dueAt());
            return times;
        }
        long until = order.dueAt();
        for (OrderTrace.Trip trip : order.trips()) {
            addWait(order, until, trip.readAt(), times);
            until = Math.max(until, trip.readAt());
            times.merge(Cause.TRIPS, Math.max(0, trip.endedAt() - until), Long::sum);
            until = Math.max(until, trip.endedAt());
            times.merge(Cause.FAULT, Math.max(0, trip.answeredAt() - until), Long::sum);
            until = Math.max(until, trip.answeredAt());
        }
        addWait(order, until, order.doneAt(), times);
        return times;
    }

    /** A round begins with a child that reaches its venue when all earlier ones have been answered. */
    static int rounds(OrderTrace order) {
        int rounds = 0;
        long answeredAt = Long.MIN_VALUE;
        for (OrderTrace.Trip trip : order.trips()) {
            rounds += trip.readAt() >= answeredAt ? 1 : 0;
            answeredAt = Math.max(answeredAt, trip.answeredAt());
        }
        return rounds;
    }

    private void addWait(OrderTrace order, long from, long until, Map<Cause, Long> times) {
        if (until <= from) {
            return;
        }
        Spans leaderless = spans(failovers, order.shard());
        Map.Entry<Long, Long> newOrder = timesToAck(order.shard()).floorEntry(from);
        long served = Math.min(until, from + (newOrder == null ? 0 : newOrder.getValue()));
        long queueLeaderless = leaderless.within(from, served);
        long waitLeaderless = leaderless.within(served, until);
        long wait = until - served - waitLeaderless;
        long others = Math.min(wait, spans(childrenOut, order.book()).within(served, until));
        times.merge(Cause.FAILOVER, queueLeaderless + waitLeaderless, Long::sum);
        times.merge(Cause.QUEUE, served - from - queueLeaderless, Long::sum);
        times.merge(Cause.OTHERS, others, Long::sum);
        times.merge(Cause.SIZE, wait - others, Long::sum);
    }

    private NavigableMap<Long, Long> timesToAck(String shard) {
        return timesToAck.computeIfAbsent(shard, first -> new TreeMap<>());
    }

    private static Spans spans(Map<String, Spans> all, String key) {
        return all.computeIfAbsent(key, first -> new Spans());
    }
}
