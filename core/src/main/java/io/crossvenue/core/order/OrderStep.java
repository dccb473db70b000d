package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where an order stood from one of its versions on, apart from its trades and its end. It is stored, so components are
 * only ever added, at the end.
 *
 * @param requested how many amendments had been accepted
 * @param replaced how many of those had taken effect
 * @param size with {@code limit}, the terms in force
 * @param cancelling a trader or an operator had asked to cancel it
 * @param cancelNamed {@link Timeline#cancelId} had been given
 * @param pause null unless it was paused
 */
public record OrderStep(
        long version,
        long atMicros,
        int requested,
        int replaced,
        @Hundredths long size,
        int limit,
        boolean cancelling,
        boolean cancelNamed,
        @Nullable Pause pause) {

    /** Why an order was paused. With neither cause, it was at its cap on children. */
    public record Pause(boolean unanswered, @Nullable Hold hold) {
        public static @Nullable Pause of(Order order) {
            return order.status() == Status.PAUSED ? new Pause(order.unanswered(), order.hold()) : null;
        }
    }

    /** Where the order stood when it was entered. */
    public static OrderStep first(Order order) {
        Terms terms = order.submitted();
        long version = order.timeline().firstVersion();
        return new OrderStep(version, order.createdAtMicros(), 0, 0, terms.size(), terms.limit(), false, false, null);
    }

    /** The step from this one to a later state of the order, dated at this version. Null if that stands the same. */
    public @Nullable OrderStep towards(Order order, long atVersion) {
        boolean open = !order.isFinal();
        boolean named = open && !order.timeline().cancelId().isEmpty();
        OrderStep next = new OrderStep(
                atVersion,
                order.ended().atMicros(),
                order.amendmentCount(),
                replacedIn(order),
                order.terms().inDollars() ? size : order.terms().size(),
                order.terms().limit(),
                cancelling || named || (open && (order.stop() == Stop.TRADER || order.stop() == Stop.OPERATOR)),
                cancelNamed || named,
                open ? Pause.of(order) : pause);
        return next.sameButForPause(this) && Objects.equals(next.pause, pause) ? null : next;
    }

    public boolean sameButForPause(OrderStep other) {
        return requested == other.requested
                && replaced == other.replaced
                && size == other.size
                && limit == other.limit
                && cancelling == other.cancelling
                && cancelNamed == other.cancelNamed;
    }

    private int replacedIn(Order order) {
        if (order.amending() == null) {
            return order.amendmentCount();
        }
        // Several may be waiting, so look for the one that led to the terms in force.
        int effective = replaced;
        Terms after = order.terms().with(size, limit);
        for (int i = replaced; i < order.amendmentCount() - 1; i++) {
            after = order.amendment(i).applyTo(after);
            effective = after.equals(order.terms()) ? i + 1 : effective;
        }
        return effective;
    }
}
