package io.crossvenue.lab.policy;

import io.crossvenue.platform.Loop;
import io.crossvenue.wire.orders.Request;
import java.util.HashMap;
import java.util.Map;

/** Breaks "silence proves nothing": five fruitless queries end a child. */
final class GuessSession extends Presumer {
    private static final int QUERIES = 5;

    private final Map<String, Integer> fruitless = new HashMap<>();

    GuessSession(Loop loop, Listener router) {
        super(loop, router);
    }

    @Override
    public void send(Request request) {
        if (request instanceof Request.Query && fruitless.merge(request.id(), 1, Integer::sum) > QUERIES) {
            presumeEnded(request.id());
        }
        write(request);
    }

    @Override
    void found(String id) {
        fruitless.remove(id);
    }
}
