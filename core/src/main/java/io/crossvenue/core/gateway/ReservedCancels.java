package io.crossvenue.core.gateway;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The messages that one venue's resting children will need for their cancels, by when their orders expire. Only the
 * children that the venue will not end by itself count, and only until their cancels have left.
 */
public final class ReservedCancels {
    /** Expiries count on this share of a venue's limit, since other orders need messages too. */
    public static final double RATE_SHARE = 0.5;

    /**
     * At {@link #RATE_SHARE} this is a quarter of a second's messages. That many can go by the expiry: those that
     * children and queries must leave unspent, and those of the 100 ms by which the cancels start ahead.
     */
    public static final long BURST_MICROS = 500_000;

    /** Any more must be withdrawn early. That can be counted on only for orders that have this long left. */
    public static final long NOTICE_MICROS = 500_000;

    /** Early withdrawals have time to thin out a crowd that expires later than this. */
    private static final long HORIZON_MICROS = 5_000_000;

    /** Expiries are rounded down to this, so that the cost of a check does not grow with the number of children. */
    private static final long SLOT_MICROS = 100_000;

    /** A cancel that waits for a message looks again only every few milliseconds. */
    private static final long MARGIN_MICROS = 10_000;

    private final NavigableMap<Long, Integer> bySlot = new TreeMap<>();
    private int total;

    ReservedCancels() {}

    void reserve(ChildWatch watch) {
        if (watch.outlivesItsOrder && !watch.ended) {
            watch.cancelReserved = true;
            bySlot.merge(slot(watch.orderExpiresMicros), 1, Integer::sum);
            total++;
        }
    }

    void release(ChildWatch watch) {
        if (watch.cancelReserved) {
            watch.cancelReserved = false;
            bySlot.computeIfPresent(slot(watch.orderExpiresMicros), (slot, count) -> count == 1 ? null : count - 1);
            total--;
        }
    }

    int total() {
        return total;
    }

    boolean anyDueBy(long micros) {
        return total > 0 && bySlot.firstKey() <= micros;
    }

    /** Whether one more cancel could leave by that expiry, and make none late that is due after it. */
    boolean hasRoom(long expireAtMicros, long nowMicros, double messagesPerSec) {
        long own = slot(expireAtMicros);
        double roomForOwn = roomBy(own - nowMicros, messagesPerSec);
        if (total + 1 <= roomForOwn || own - nowMicros > HORIZON_MICROS) {
            return true;
        }
        int due = 1;
        for (Map.Entry<Long, Integer> slot :
                bySlot.subMap(slot(nowMicros), nowMicros + HORIZON_MICROS).entrySet()) {
            due += slot.getValue();
            if (due > Math.max(roomForOwn, roomBy(slot.getKey() - nowMicros, messagesPerSec))) {
                return false;
            }
        }
        return true;
    }

    /**
     * How many messages must stay unspent now, so that those earned from now on are enough for the cancels that are due
     * within that time.
     *
     * @param oneMoreMicros the expiry of a child that is not yet counted, or {@link VenueExpiry#UNLIMITED}
     */
    double toKeep(long nowMicros, long withinMicros, double messagesPerSec, double cost, long oneMoreMicros) {
        double most = 0;
        int due = 0;
        int dueByOneMore = 0;
        for (Map.Entry<Long, Integer> slot :
                bySlot.subMap(slot(nowMicros), nowMicros + withinMicros).entrySet()) {
            due += slot.getValue();
            boolean earlier = slot.getKey() < oneMoreMicros;
            dueByOneMore = earlier ? due : dueByOneMore;
            most = Math.max(most, lacking(earlier ? due : due + 1, slot.getKey() - nowMicros, messagesPerSec, cost));
        }
        return oneMoreMicros - nowMicros < withinMicros
                ? Math.max(most, lacking(dueByOneMore + 1, oneMoreMicros - nowMicros, messagesPerSec, cost))
                : most;
    }

    /** However little a cancel costs, the last one leaves only when there is a whole message. */
    private static double lacking(int cancels, long leftMicros, double messagesPerSec, double cost) {
        return 1 + (cancels - 1) * cost - messagesPerSec * Math.max(0, leftMicros - MARGIN_MICROS) / 1e6;
    }

    /** However low its limit, a shard keeps one message. */
    private static double roomBy(long leftMicros, double messagesPerSec) {
        return Math.max(
                1, RATE_SHARE * messagesPerSec * (BURST_MICROS + Math.max(0, leftMicros - NOTICE_MICROS)) / 1e6);
    }

    private static long slot(long micros) {
        return micros - Math.floorMod(micros, SLOT_MICROS);
    }
}
