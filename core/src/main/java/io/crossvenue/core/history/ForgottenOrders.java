package io.crossvenue.core.history;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.SortedMap;

/**
 * The orders that the log has lost and a venue has named, by the tags of their keys. It is immutable, and is stored as a
 * list in which each tag, lowest first, is followed by its order's number.
 */
public final class ForgottenOrders extends AbstractList<Long> implements RandomAccess {
    public static final int ORDERS_MAX = 250_000;

    /** Making room sorts them all, so it is not done for each page of a list. */
    static final int KEPT_WHEN_FULL = ORDERS_MAX * 9 / 10;

    static final ForgottenOrders NONE = new ForgottenOrders(new long[0]);

    private final long[] pairs;

    private ForgottenOrders(long[] pairs) {
        this.pairs = pairs;
    }

    static ForgottenOrders of(List<Long> stored) {
        return stored instanceof ForgottenOrders own
                ? own
                : new ForgottenOrders(stored.stream().mapToLong(Long::longValue).toArray());
    }

    int orders() {
        return pairs.length / 2;
    }

    /** 0 if none has this tag. */
    long numberOf(long tag) {
        int at = firstFrom(tag);
        return at < pairs.length && pairs[at] == tag ? pairs[at + 1] : 0;
    }

    /** @param numbers by tags that are not yet here */
    ForgottenOrders plus(SortedMap<Long, Long> numbers) {
        long[] merged = new long[pairs.length + 2 * numbers.size()];
        int from = 0;
        int to = 0;
        for (Map.Entry<Long, Long> order : numbers.entrySet()) {
            int lower = firstFrom(order.getKey()) - from;
            System.arraycopy(pairs, from, merged, to, lower);
            from += lower;
            to += lower;
            merged[to++] = order.getKey();
            merged[to++] = order.getValue();
        }
        System.arraycopy(pairs, from, merged, to, pairs.length - from);
        return new ForgottenOrders(merged);
    }

    /** The newest are the likeliest to be asked for. */
    ForgottenOrders withoutTheOldest() {
        long[] numbers = new long[orders()];
        Arrays.setAll(numbers, order -> pairs[2 * order + 1]);
        Arrays.sort(numbers);
        long newestDropped = numbers[orders() - KEPT_WHEN_FULL - 1];
        long[] kept = new long[pairs.length];
        int to = 0;
        for (int at = 0; at < pairs.length; at += 2) {
            if (pairs[at + 1] > newestDropped) {
                kept[to++] = pairs[at];
                kept[to++] = pairs[at + 1];
            }
        }
        return new ForgottenOrders(Arrays.copyOf(kept, to));
    }

    /** Where the first pair is whose tag is no lower than this. */
    private int firstFrom(long tag) {
        int low = 0;
        for (int high = orders(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (pairs[2 * middle] < tag) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return 2 * low;
    }

    @Override
    public Long get(int index) {
        return pairs[index];
    }

    @Override
    public int size() {
        return pairs.length;
    }
}
