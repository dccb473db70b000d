package io.crossvenue.venue.feed;

import io.crossvenue.venuefix.feed.FeedSender;

/** A subscriber to the binary feed. */
public final class BinarySubscriber extends FeedSender implements Subscriber {
    private final Registry server;

    public BinarySubscriber(Registry server) {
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
