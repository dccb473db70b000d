package io.crossvenue.core.cancel;

import io.crossvenue.core.order.FixOrigin;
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
 */
public record MassCancel(
        OrderSelection orders,
        long sparesAfterMicros,
        long sparesThroughMicros,
        TokenRange behind,
        FixOrigin.@Nullable SessionLogon logon,
        boolean resent,
        boolean sparesOperators,
        @Nullable EngineTime sent) {
    public static MassCancel ofLapsed(Lease.Id lease) {
        return ofAll(OrderSelection.under(lease));
    }

    /** It spares none of these. */
    public static MassCancel ofAll(OrderSelection orders) {
        return new MassCancel(orders, 0, 0, TokenRange.NONE, null, false, false, null);
    }

    public MassCancel sparingAfter(long micros) {
        return new MassCancel(orders, micros, sparesThroughMicros, behind, logon, resent, sparesOperators, sent);
    }

    /** What it would cover if it came from another sender. */
    public MassCancel byDatesAlone() {
        return new MassCancel(
                orders, sparesAfterMicros, sparesThroughMicros, behind, null, resent, sparesOperators, sent);
    }

    public boolean covers(Order order) {
        return orders.covers(order.key(), order.terms())
                && follows(order)
                && !(sparesOperators && order.isOperatorsClose());
    }

    /** One engine's requests go by their Logons and their places on a connection, and dates decide only the rest. */
    private boolean follows(Order order) {
        FixOrigin entry = order.submitted().options().fix();
        if (behind.has(order) || (entry != null && logon != null && entry.token() != 0 && entry.follows(logon))) {
            return false;
        } else if (entry != null && isCopyOfAnEarlierOrder(entry)) {
            return true;
        } else if (entry != null && logon != null && !resent && entry.precedes(logon)) {
            return true;
        }
        long decidedMicros = order.decidedAtMicros() == 0 ? order.createdAtMicros() : order.decidedAtMicros();
        return decidedMicros <= sparesAfterMicros || decidedMicros > sparesThroughMicros;
    }

    /** A copy's date includes its second journey, so its engine's own clock has a say too. */
    private boolean isCopyOfAnEarlierOrder(FixOrigin entry) {
        FixOrigin.SessionLogon by = entry.enteredBy();
        return by != null
                && entry.firstSentMicros() != 0
                && EngineTime.of(by.senderCompId(), entry.firstSentMicros()).isNoLaterThan(sent);
    }

    public Stop reason() {
        return orders.lease().isEmpty() ? Stop.TRADER : Stop.LEASE;
    }
}
