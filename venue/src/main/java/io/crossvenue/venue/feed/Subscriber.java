package io.crossvenue.venue.feed;

import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.feed.Trading;

/** One feed connection in any protocol, on the feed's loop. It is given entries, and then the end of their batch. */
public interface Subscriber {
    void reset(int key, Trading trading);

    void level(int key, boolean bid, int price, long size);

    void resolved(int key, int payout);

    void terms(int key, ListedTerms terms);

    void halted(boolean now);

    boolean hasEntries();

    void endBatch(long venueMicros);

    /** While muted nothing is sent, and entries are lost. */
    void mute(boolean now);

    boolean isOpen();

    void close(String why);

    /** What a subscriber tells the feed. */
    interface Registry {
        void joined(Subscriber subscriber);

        void subscribed(Subscriber subscriber, int key, String symbol);

        void left(Subscriber subscriber);
    }
}
