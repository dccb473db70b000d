package io.crossvenue.core.order;

import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** A final order's status, and hashes of its trader, contract and account, in one number. It is stored, so none of this may change. */
public final class OrderTraits {
    private static final long STATUS = 0b111;
    private static final long ACCOUNT = (1L << 20) - 1 - STATUS;
    private static final long CONTRACT = (1L << 42) - (1L << 20);
    private static final long TRADER = -1L << 42;

    /** The names, and the pair of names, by which a set of orders is summarised. */
    private static final long[] KEYS = {TRADER | CONTRACT, TRADER, CONTRACT, ACCOUNT};

    private final long statuses;
    private final long mask;
    private final long wanted;

    public OrderTraits(OrderFilter filter) {
        statuses = filter.statuses().isEmpty()
                ? STATUS
                : filter.statuses().stream().mapToLong(OrderTraits::bitOf).reduce(0, (all, bit) -> all | bit);
        mask = (filter.trader().isEmpty() ? 0 : TRADER)
                | (filter.contract().isEmpty() ? 0 : CONTRACT)
                | (filter.account().isEmpty() ? 0 : ACCOUNT);
        wanted = names(filter.trader(), filter.contract(), filter.account()) & mask;
    }

    /** False only if the filter does not select the order that has these. */
    public boolean mayMatch(long traits) {
        return (traits & mask) == wanted && (traits & statuses) != 0;
    }

    /** Gives the keys that {@link #mayBeAmong} asks about. */
    public static void forEachKey(long traits, LongConsumer keys) {
        keys.accept(traits & STATUS);
        for (long key : KEYS) {
            keys.accept(traits & key);
        }
    }

    /** False only if the filter selects none of the orders that have these keys between them. */
    public boolean mayBeAmong(LongPredicate keys) {
        for (long key : KEYS) {
            if ((mask & key) == key && !keys.test(wanted & key)) {
                return false;
            }
        }
        for (long left = statuses; left != 0; left &= left - 1) {
            if (keys.test(Long.lowestOneBit(left))) {
                return true;
            }
        }
        return false;
    }

    static long of(Order order) {
        return names(
                        order.key().trader(),
                        order.key().contract(),
                        order.terms().options().account())
                | bitOf(order.status());
    }

    /** Spreads the text's hash code, which Java's specification fixes, over all the bits. */
    public static long hash(String text) {
        long spread = text.hashCode() * 0x9E3779B97F4A7C15L;
        return spread ^ (spread >>> Integer.SIZE);
    }

    private static long names(String trader, String contract, String account) {
        return (hash(trader) & TRADER) | (hash(contract) & CONTRACT) | (hash(account) & ACCOUNT);
    }

    private static long bitOf(Status status) {
        return switch (status) {
            case FILLED -> 1;
            case CANCELLED -> 2;
            case EXPIRED -> 4;
            case WORKING, PAUSED, CANCELLING -> 0;
        };
    }
}
