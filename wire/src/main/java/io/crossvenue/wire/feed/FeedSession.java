package io.crossvenue.wire.feed;

import java.util.Map;

/** The desk's end of one connection to a venue's feed. It never reconnects. */
public interface FeedSession {
    /** Asks for a snapshot of each symbol and then its changes. The feed calls each by the key given here. */
    void subscribe(Map<Integer, String> symbolsByKey);

    void close();

    /** Whether a venue trades a symbol. */
    enum Trading {
        OPEN,
        CLOSED,
        UNLISTED
    }

    /** What the desk hears, on its loop. Prices are in ten-thousandths of a dollar. */
    interface Listener {
        void opened();

        /** The symbol's book is now empty, and any levels follow in the same batch. Also announces a close. */
        void reset(int key, Trading trading);

        /** A level's new total size; 0 removes it. */
        void level(int key, boolean bid, int price, long size);

        /** A symbol's terms, with its snapshot and whenever they change. A feed of version 0 sends none. */
        void terms(int key, ListedTerms terms);

        /** The venue has stopped taking orders, or started again. A new connection begins as not halted. */
        void halted(boolean halted);

        /**
         * Ends a batch: every change up to this time on the venue's clock has been delivered, and none after it. An idle
         * feed sends an empty batch every 100 ms.
         */
        void caughtUp(long venueMicros);

        /** Called once: a failed connect, a gap in the sequence, garbage, or either end's close. */
        void closed(String why);
    }
}
