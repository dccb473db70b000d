package io.crossvenue.core.cancel;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.MessageNumber;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TokenRange;
import org.jspecify.annotations.Nullable;

/**
 * The orders that a cancel-all or a lapsed lease stops, of those that were open when it was saved. It is stored.
 *
 * <p>A cancel that was held up spares the orders that their trader decided on meanwhile. Those are the ones dated after
 * {@code sparesAfterMicros}, through {@code sparesThroughMicros}. A date past that is from clocks that have since been set back.
 *
 * @param behind the orders that followed it on its FIX connection, which it spares whatever their dates
 * @param logon of that connection; null if it did not come over FIX, and up to release 0.5.0
 * @param resent its engine may have sent it before, on an earlier connection
 * @param sparesOperators it leaves the closes that operators have entered for its trader
 * @param sent null if it did not come over FIX, and up to release 0.5.0
 * @param date null for a lapse, and up to release 0.5.0
 */
public record MassCancel(
        OrderSelection orders,
        long sparesAfterMicros,
        long sparesThroughMicros,
        TokenRange behind,
        FixOrigin.@Nullable SessionLogon logon,
        boolean resent,
        boolean sparesOperators,
        @Nullable EngineTime sent,
        @Nullable ChangeDate date) {
    /** Where an order's sender has put it, by other means than a date. */
    private enum Place {
        BEFORE,
        /** It is ended if the dates agree, and is otherwise in doubt. */
        PERHAPS_BEFORE,
        /** It is in doubt whatever the dates say, since they come from a clock that may have been set back. */
        PERHAPS_AFTER,
        AFTER,
        UNKNOWN
    }

    public static MassCancel ofLapsed(Lease.Id lease) {
        return ofAll(OrderSelection.under(lease));
    }

    /** It spares none of these. */
    public static MassCancel ofAll(OrderSelection orders) {
        return new MassCancel(orders, 0, 0, TokenRange.NONE, null, false, false, null, null);
    }

    /** The same request, with the times of another attempt. */
    public MassCancel datedAs(CancelAllBars.Bar other, long afterMicros) {
        return new MassCancel(
                orders,
                afterMicros,
                sparesThroughMicros,
                behind,
                logon,
                resent,
                sparesOperators,
                other.name().sent(),
                other.date());
    }

    /** An order whose own date is vague is covered only if all of that date is. */
    public boolean covers(Order order) {
        return selects(order)
                && switch (placeOf(order)) {
                    case BEFORE -> true;
                    case AFTER, PERHAPS_AFTER -> false;
                    case UNKNOWN, PERHAPS_BEFORE ->
                        isDatedBy(
                                order.vagueDate() == null
                                        ? earliestMicros(order)
                                        : order.vagueDate().latestMicros(),
                                sparesAfterMicros);
                };
    }

    /**
     * Whether it spares an order that may be from this time or earlier.
     *
     * @param takenOver another connection has had its session, so two senders may have been at work
     */
    public boolean sparesInDoubt(Order order, long micros, boolean takenOver) {
        return selects(order)
                && !covers(order)
                && !behind.has(order)
                && switch (placeOf(order)) {
                    case PERHAPS_BEFORE, PERHAPS_AFTER -> true;
                    case UNKNOWN -> isDatedBy(earliestMicros(order), micros);
                    case BEFORE, AFTER -> takenOver && isDatedBy(earliestMicros(order), micros);
                };
    }

    /** Whether it selects an order that is from before this time, and that its engine has not numbered after it. */
    public boolean selectsFromBefore(Order order, long micros) {
        FixOrigin entry = order.submitted().options().fix();
        boolean numberedAfter =
                entry != null && entry.number() != null && entry.number().isAbove(number());
        return selects(order) && !numberedAfter && earliestMicros(order) < micros;
    }

    private boolean selects(Order order) {
        return orders.covers(order.key(), order.terms()) && !(sparesOperators && order.isOperatorsClose());
    }

    private boolean isDatedBy(long orderMicros, long micros) {
        return orderMicros <= micros || orderMicros > sparesThroughMicros;
    }

    private static long earliestMicros(Order order) {
        return order.decidedAtMicros() == 0 ? order.createdAtMicros() : order.decidedAtMicros();
    }

    private Place placeOf(Order order) {
        FixOrigin entry = order.submitted().options().fix();
        Place byEngine = behind.has(order) ? Place.AFTER : entry == null ? Place.UNKNOWN : placeOf(entry);
        ChangeDate vague = order.vagueDate();
        // Copies with PossResend come in their first order.
        boolean twoCopies = entry != null && entry.number() == null && number() == null;
        boolean goesByArrival = byEngine == Place.UNKNOWN ? !resent : byEngine == Place.PERHAPS_BEFORE && twoCopies;
        if (!goesByArrival || vague == null || date == null || !vague.sharesSourceWith(date)) {
            return byEngine;
        }
        return vague.sequence() <= date.sequence() ? Place.BEFORE : Place.AFTER;
    }

    /** One engine's requests go by their Logons and numbers. A copy that has lost its number goes by the engine's own clock. */
    private Place placeOf(FixOrigin entry) {
        FixOrigin.SessionLogon by = entry.enteredBy();
        MessageNumber own = entry.number();
        MessageNumber number = number();
        if (logon == null || by == null) {
            return Place.UNKNOWN;
        } else if (entry.token() != 0 && entry.follows(logon)) {
            return Place.AFTER;
        } else if (!resent && entry.precedes(logon)) {
            return Place.BEFORE;
        } else if (own != null && own.isLowerThan(number)) {
            return by.equals(logon) || own.isBelow(number) ? Place.BEFORE : Place.PERHAPS_BEFORE;
        } else if (number != null && number.isLowerThan(own)) {
            return by.equals(logon) || number.isBelow(own) ? Place.AFTER : Place.PERHAPS_AFTER;
        }
        // A copy with no number is timed by its TransactTime, so only then does the order's count.
        long micros = own != null && number != null ? own.sentMicros() : entry.firstSentMicros();
        if (sent == null
                || micros == 0
                || !(resent || entry.token() == 0)
                || !EngineTime.of(by.senderCompId(), micros, own).mayPrecede(sent)) {
            return Place.UNKNOWN;
        }
        return sent.spanMicros() == 0 || micros < sent.micros() - sent.spanMicros()
                ? Place.BEFORE
                : Place.PERHAPS_BEFORE;
    }

    private @Nullable MessageNumber number() {
        return sent == null ? null : sent.number();
    }

    public Stop reason() {
        return orders.lease().isEmpty() ? Stop.TRADER : Stop.LEASE;
    }
}
