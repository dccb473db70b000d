package io.crossvenue.api.fix;

import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The ClOrdIDs that one connection has refused for good while answering a replay. The engine sent the rest of that replay before
 * it could read those answers, so the rest must not give the same ClOrdIDs to an order.
 */
final class ReplayRefusals {
    /** Oldest first. */
    private final Set<OrderRef> names = new LinkedHashSet<>();

    private final Checkpoints checkpoints;

    ReplayRefusals(Checkpoints checkpoints) {
        this.checkpoints = checkpoints;
    }

    void add(Origin answered, OrderRef name) {
        if (!answered.replayed()) {
            return;
        }
        checkpoints.replayWithTheRest(answered.sequence());
        if (names.add(name) && names.size() > TradingSession.REPLAYED_MAX) {
            names.remove(names.iterator().next());
        }
    }

    boolean forbids(Origin message, OrderKey itsName) {
        return message.replayed() && names.contains(new OrderRef.ByKey(itsName));
    }
}
