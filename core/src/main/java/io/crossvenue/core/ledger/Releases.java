package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Released;

/** Keeps an order's {@link Released} size, which only grows, and its stop's trigger, which is recorded once. */
final class Releases {
    private Releases() {}

    /** Returns whether anything changed. */
    static boolean raise(OrderDraft draft, OrderEdit.Release release) {
        ExtraTerms extra = draft.terms.options().extra();
        Refusal.require(extra.needsRelease(), "only a stop or a sliced order is released");
        Released before = draft.released;
        long size = Math.min(release.size(), draft.terms.size());
        if (draft.old.isFinal() || size <= (before == null ? 0 : before.size())) {
            return false;
        } else if (before != null) {
            draft.released = new Released(size, draft.atMicros, before.triggeredAtMicros(), before.triggerPrice());
        } else if (extra.stopPrice() != 0) {
            draft.released = new Released(size, draft.atMicros, draft.atMicros, release.marketPrice());
        } else {
            draft.released = new Released(size, draft.atMicros, 0, 0);
        }
        return true;
    }
}
