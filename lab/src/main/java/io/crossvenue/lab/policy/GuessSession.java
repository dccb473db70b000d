package io.crossvenue.lab.policy;

import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.platform.Loop;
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
    public void query(VenueOrder child, long queryId, long afterSize) {
        if (fruitless.merge(child.childId(), 1, Integer::sum) > QUERIES) {
            presumeEnded(child.childId());
        }
        super.query(child, queryId, afterSize);
    }

    @Override
    void found(String id) {
        fruitless.remove(id);
    }
}
