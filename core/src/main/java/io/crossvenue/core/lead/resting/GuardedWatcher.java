package io.crossvenue.core.lead.resting;

import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Side;

/** Books are the shard's, and call their watcher from its feeds. This runs each such call as the leader's own work. */
record GuardedWatcher(Book.Watcher watcher, Decisions decisions) implements Book.Watcher {
    @Override
    public void offered() {
        decisions.guard(watcher::offered);
    }

    @Override
    public void levelChanged(Book book, Side maker, int price, long sizeBefore, long size) {
        decisions.guard(() -> watcher.levelChanged(book, maker, price, sizeBefore, size));
    }

    @Override
    public void stateChanged() {
        decisions.guard(watcher::stateChanged);
    }
}
