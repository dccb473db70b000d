package io.crossvenue.core.ledger;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.OrderKey;

/**
 * One trader's order numbers by the hashes of their keys, in one array with linear probing. A hash only suggests an
 * order, so whoever searches must check the order's own keys. Each step is as slow as its hash is common.
 */
final class KeyHashes {
    private static final int CAPACITY_MIN = 4;

    /** A hash, then a number. No order has the number 0, which marks a free pair. */
    private long[] pairs;

    private int size;

    KeyHashes() {
        pairs = new long[2 * CAPACITY_MIN];
    }

    KeyHashes(KeyHashes other) {
        pairs = other.pairs.clone();
        size = other.size;
    }

    static long of(OrderKey key) {
        return Fingerprint.quick(key.contract().hashCode(), key.clientOrderId());
    }

    /** The highest number with this hash that is below the one given, or 0. */
    long find(long hash, long below) {
        long found = 0;
        for (int at = home(hash); pairs[at + 1] != 0; at = next(at)) {
            if (pairs[at] == hash && pairs[at + 1] > found && pairs[at + 1] < below) {
                found = pairs[at + 1];
            }
        }
        return found;
    }

    void add(long hash, long number) {
        if (3L * ++size > pairs.length) {
            resize(2 * pairs.length);
        }
        place(hash, number);
    }

    void remove(long hash, long number) {
        int free = home(hash);
        for (; pairs[free] != hash || pairs[free + 1] != number; free = next(free)) {
            if (pairs[free + 1] == 0) {
                return;
            }
        }
        int mask = pairs.length - 1;
        for (int at = next(free); pairs[at + 1] != 0; at = next(at)) {
            // A pair moves back into the gap if its search would pass through that.
            if (((at - home(pairs[at])) & mask) >= ((at - free) & mask)) {
                pairs[free] = pairs[at];
                pairs[free + 1] = pairs[at + 1];
                free = at;
            }
        }
        pairs[free + 1] = 0;
        if (32L * (--size + CAPACITY_MIN) < pairs.length) {
            resize(pairs.length / 2);
        }
    }

    private void place(long hash, long number) {
        int at = home(hash);
        while (pairs[at + 1] != 0) {
            at = next(at);
        }
        pairs[at] = hash;
        pairs[at + 1] = number;
    }

    private void resize(int length) {
        long[] old = pairs;
        pairs = new long[length];
        for (int at = 0; at < old.length; at += 2) {
            if (old[at + 1] != 0) {
                place(old[at], old[at + 1]);
            }
        }
    }

    private int home(long hash) {
        return (int) hash & (pairs.length - 2);
    }

    private int next(int at) {
        return (at + 2) & (pairs.length - 1);
    }
}
