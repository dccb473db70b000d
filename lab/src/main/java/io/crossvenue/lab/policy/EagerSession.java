package io.crossvenue.lab.policy;

import io.crossvenue.platform.Loop;
import io.crossvenue.wire.orders.Request;

/** Breaks "cancel, confirm, then re-route": a child's size is free as soon as its cancel has left. */
final class EagerSession extends Presumer {
    EagerSession(Loop loop, Listener router) {
        super(loop, router);
    }

    @Override
    public void send(Request request) {
        write(request);
        if (request instanceof Request.Cancel) {
            presumeEnded(request.id());
        }
    }
}
