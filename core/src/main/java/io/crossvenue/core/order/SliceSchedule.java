package io.crossvenue.core.order;

import io.crossvenue.core.money.Sizes;
import org.jspecify.annotations.Nullable;

/** The evenly spaced times at which a sliced order is released, from its entry or its stop's trigger to its expiry. */
public record SliceSchedule(long startMicros, long lengthMicros, long count) {
    public static SliceSchedule of(Terms terms, long startMicros) {
        long length = Math.max(1, terms.expireAtMicros() - startMicros);
        long sliceMicros = terms.options().extra().sliceMillis() * 1_000;
        return new SliceSchedule(startMicros, length, (length - 1) / sliceMicros + 1);
    }

    /** For an order whose stop, if it has one, has triggered. */
    public static SliceSchedule of(Order order) {
        Released released = order.released();
        long triggeredAt = released == null ? 0 : released.triggeredAtMicros();
        return of(order.terms(), triggeredAt == 0 ? order.createdAtMicros() : triggeredAt);
    }

    /** The slice that has begun by then, from 0. */
    public long sliceAt(long micros) {
        long slice = (long) ((double) (micros - startMicros) * (double) count / (double) lengthMicros);
        return Math.max(0, Math.min(count - 1, slice));
    }

    /** When the slice after that time begins. During the last slice, which releases all that is left, it is that time. */
    public long nextAfter(long micros) {
        long next = sliceAt(micros) + 1;
        return next == count
                ? micros
                : startMicros + (long) Math.ceil((double) lengthMicros * (double) next / (double) count);
    }

    /**
     * The most of this size that may have been released by then. Each slice is an equal share of what is left, in whole
     * contracts, so missed slices and amendments are spread over the slices that remain.
     */
    public long due(long size, @Nullable Released before, long micros) {
        long slice = sliceAt(micros);
        long released = before == null ? 0 : Math.min(size, before.size());
        if (slice == count - 1) {
            return size;
        } else if (before != null && slice <= sliceAt(before.atMicros())) {
            return released;
        }
        return released + Sizes.roundDown((size - released) / (count - slice), Sizes.ONE);
    }
}
