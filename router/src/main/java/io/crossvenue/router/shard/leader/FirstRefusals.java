package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;

/**
 * When a flood first refused each id. It is a cache of fixed size, in which later ids push out earlier ones.
 * That only puts a dismissal off, so no answer's truth rests on it.
 */
public final class FirstRefusals {
    private static final int SLOT_BITS = 20;
    private static final int SLOTS = 1 << SLOT_BITS;

    /** An id is in one of so many neighbouring slots, the newest first. With one, two ids would keep pushing each other out. */
    private static final int WAYS = 8;

    private static final double COMMON_SHARE = 0.1;

    /** The newest refusal's weight in the share that is overdue. */
    private static final double WEIGHT = 0.01;

    private final long overdueMillis;

    /** Bits of a fingerprint in the high half, and milliseconds in the low. Most leaders never see a flood, so it starts empty. */
    private long[] slots = {};

    /** Of this flood's refusals. */
    private double overdueShare;

    private long lastNs;

    /** A repeat is overdue if its id was first refused this long ago. */
    public FirstRefusals(long overdueMillis) {
        this.overdueMillis = overdueMillis;
    }

    /** Notes a refusal, and returns whether it is of an overdue repeat. */
    public boolean note(long fingerprint, long nowNs) {
        if (nowNs - lastNs >= OrderQueue.CALM_NS) {
            overdueShare = 0;
        }
        lastNs = nowNs;
        boolean overdue = millisSinceFirst(fingerprint, nowNs) >= overdueMillis;
        overdueShare += WEIGHT * ((overdue ? 1 : 0) - overdueShare);
        return overdue;
    }

    /** Dismissing slows every refusal, so it is worth doing only while this holds. */
    public boolean overdueAreCommon() {
        return overdueShare >= COMMON_SHARE;
    }

    private long millisSinceFirst(long fingerprint, long nowNs) {
        if (slots.length == 0) {
            slots = new long[SLOTS];
        }
        int first = (int) (fingerprint & (SLOTS - WAYS));
        long mark = (fingerprint >>> SLOT_BITS | 1) << Integer.SIZE;
        int nowMillis = (int) (nowNs / Time.MILLIS);
        for (int slot = first; slot < first + WAYS; slot++) {
            if ((slots[slot] ^ mark) >>> Integer.SIZE == 0) {
                return Integer.toUnsignedLong(nowMillis - (int) slots[slot]);
            }
        }
        System.arraycopy(slots, first, slots, first + 1, WAYS - 1);
        slots[first] = mark | Integer.toUnsignedLong(nowMillis);
        return 0;
    }
}
