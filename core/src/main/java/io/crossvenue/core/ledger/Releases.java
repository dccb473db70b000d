package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Display;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.SliceSchedule;
import io.crossvenue.core.order.Terms;

/** The one rule for icebergs, slices and stops. An order's {@link Released} size only grows, and its trigger is recorded once. */
final class Releases {
    private Releases() {}

    /** Throws a {@link Refusal} unless the child is within what has been released, and within what may be shown. */
    static void admit(Order order, Intent intent) {
        Refusal.require(intent.size() <= order.free(), "the size has not been released");
        Refusal.require(!intent.resting() || intent.size() <= Display.room(order), "more than displaySize could rest");
    }

    /** Returns whether anything changed. No more is released than is due at the entry's time, whatever the leader asks. */
    static boolean raise(OrderDraft draft, OrderEdit.Release release) {
        Order order = draft.old;
        Terms terms = order.terms();
        ExtraTerms extra = terms.options().extra();
        Refusal.require(extra.needsRelease(), "only a stop or a sliced order is released");
        if (order.isFinal() || order.stop() != null || terms.expiredAt(draft.atMicros)) {
            return false;
        }
        Released before = order.released();
        long size = Math.min(release.size(), due(order, draft.atMicros));
        if (order.awaitsTrigger()) {
            Refusal.require(
                    terms.side().cost(release.marketPrice() - extra.stopPrice()) >= 0,
                    "the market has not reached the stop");
            draft.released = new Released(size, draft.atMicros, draft.atMicros, release.marketPrice(), draft.version);
        } else if (size <= order.releasedSize()) {
            return false;
        } else {
            draft.released = before == null
                    ? new Released(size, draft.atMicros, 0, 0, 0)
                    : new Released(
                            size,
                            draft.atMicros,
                            before.triggeredAtMicros(),
                            before.triggerPrice(),
                            before.triggerVersion());
        }
        return true;
    }

    private static long due(Order order, long atMicros) {
        Terms terms = order.terms();
        if (terms.options().extra().sliceMillis() == 0) {
            return terms.size();
        }
        SliceSchedule slices = order.awaitsTrigger() ? SliceSchedule.of(terms, atMicros) : SliceSchedule.of(order);
        return slices.due(terms.size(), order.released(), atMicros);
    }
}
