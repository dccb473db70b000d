package io.crossvenue.venue.feed;

import io.crossvenue.venuefix.feed.FeedSender;
import org.agrona.collections.IntHashSet;

/** One feed connection, on the feed's loop. */
final class Subscriber extends FeedSender {
    final IntHashSet contracts = new IntHashSet();
    boolean skipsNextChanges;
    private final FeedServer server;

    Subscriber(FeedServer server) {
        this.server = server;
    }

    @Override
    protected void connected() {
        server.joined(this);
    }

    @Override
    protected void subscribed(int key, String symbol) {
        server.subscribed(this, key, symbol);
    }

    @Override
    protected void ended(String why) {
        server.left(this);
    }
}
