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

    /** Bits of a fingerprint in the high half, and milliseconds in the low. Most leaders never see a flood, so it starts empty. */
    private long[] slots = {};

    /** Notes a refusal, and returns how long ago the id's first one was. */
    public long millisSinceFirst(long fingerprint, long nowNs) {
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
