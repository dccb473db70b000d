package io.crossvenue.lab.policy;

import io.crossvenue.core.order.Side;
import io.crossvenue.platform.Loop;

/** Breaks "cancel, confirm, then re-route": a child's size is free as soon as its cancel has left. */
final class EagerSession extends Presumer {

    EagerSession(Loop loop, Listener router) {
        super(loop, router);
    }

    @Override
    public void cancel(String childId, String symbol, Side side) {
        super.cancel(childId, symbol, side);
        presumeEnded(childId);
    }
}
