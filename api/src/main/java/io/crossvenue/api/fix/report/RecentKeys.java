package io.crossvenue.api.fix.report;

import io.crossvenue.core.order.OrderKey;

/**
 * The keys of a session's latest orders, as text in one array. Objects for each would live just long enough to lengthen
 * every collection.
 */
final class RecentKeys {
    /** It remembers this many at least, and under twice as many. */
    static final int KEPT = 64;

    // No name or id holds a control character.
    private static final char KEY_MARK = '\n';
    private static final char PART_MARK = '\t';

    private final StringBuilder text = new StringBuilder().append(KEY_MARK);
    private int count;
    private boolean dropped;

    /** The mark before the newer half. */
    private int newerAt;

    void add(OrderKey key) {
        append(text, key);
        if (++count == KEPT) {
            dropped |= newerAt > 0;
            text.delete(0, newerAt);
            newerAt = text.length() - 1;
            count = 0;
        }
    }

    boolean hasDroppedAny() {
        return dropped;
    }

    boolean contains(OrderKey key) {
        return text.indexOf(append(new StringBuilder().append(KEY_MARK), key).toString()) >= 0;
    }

    private static StringBuilder append(StringBuilder to, OrderKey key) {
        return to.append(key.trader())
                .append(PART_MARK)
                .append(key.contract())
                .append(PART_MARK)
                .append(key.clientOrderId())
                .append(KEY_MARK);
    }
}
