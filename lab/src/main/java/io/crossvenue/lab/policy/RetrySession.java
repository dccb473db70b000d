package io.crossvenue.lab.policy;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.wire.orders.Reply;
import io.crossvenue.wire.orders.Request;
import java.util.HashSet;
import java.util.Set;

/** Breaks "send once": a child that meets silence is sent again. */
final class RetrySession extends Interposer {
    private static final long TIMEOUT_NS = 500 * Time.MILLIS;

    private final Set<String> unanswered = new HashSet<>();

    RetrySession(Loop loop, Listener router) {
        super(loop, router);
    }

    @Override
    public void send(Request request) {
        write(request);
        if (request instanceof Request.NewOrder) {
            unanswered.add(request.id());
            loop.schedule(TIMEOUT_NS, () -> {
                if (open() && unanswered.contains(request.id())) {
                    send(request);
                }
            });
        }
    }

    @Override
    public void received(Reply reply) {
        unanswered.remove(reply.id());
        router.received(reply);
    }
}
