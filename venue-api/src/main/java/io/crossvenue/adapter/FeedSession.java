package io.crossvenue.adapter;

import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.PriceGrid;
import java.util.Map;

/** One connection to a venue's books. It never reconnects: after a gap it says {@code closed}, and the router opens another. */
public interface FeedSession {

    /**
     * Asks for a snapshot of each symbol and then its changes. The listener hears each by the key given here. A
     * symbol that has passed to another contract comes again with a new key, and its old key is then ignored.
     */
    void subscribe(Map<Integer, String> symbolsByKey);

    /**
     * A follower has no use for changes for some milliseconds, or has again. To leave them in the socket meanwhile saves
     * it a wake-up for each. A session may ignore this.
     */
    default void pause(boolean paused) {}

    /** The router ignores whatever this session says afterwards. */
    void close();

    /** Whether a venue trades a symbol. */
    enum SymbolState {
        OPEN,
        CLOSED,
        UNLISTED,
        /** Its trading has stopped for now, and its orders wait as in a halt of the venue. */
        PAUSED,
        /** It trades, and its levels follow. But its fee is not known, so it takes no child, and its orders wait as in a pause. */
        FEE_UNKNOWN
    }

    /** What the router hears. Prices are the venue's own, in ten-thousandths of a dollar. */
    interface Listener {
        void opened();

        /** The symbol's book is now empty, and any levels follow. It also announces a close, or a new listing. */
        void reset(int key, SymbolState state);

        /** A level's new total size, in hundredths of a contract; 0 removes it. */
        void level(int key, boolean bid, int price, long size);

        /** A symbol's terms, if the venue states any: with its snapshot, and whenever they change. */
        void terms(int key, ListingTerms terms);

        /** The same for a symbol whose tick varies with the price. The tick in its terms is one that is valid in every band. */
        default void terms(int key, ListingTerms terms, PriceGrid grid) {
            terms(key, terms);
        }

        /**
         * What the symbol's own YES pays, from 0 to 10,000. Say it when the venue gives or corrects the result, and again after
         * each snapshot of the symbol, since no router may have been listening. The contract's orders end on every venue.
         */
        void resolved(int key, int payout);

        /** The venue has stopped taking orders, or started again. A new session begins as not halted. */
        void halted(boolean halted);

        /**
         * Every change up to this time, on the clock of the venue's order reports, has been delivered. Say it with a later
         * time even if nothing changed: the router closes a session that has not said it for its {@link SessionPace#feedSilence}.
         */
        void caughtUp(long venueMicros);

        /** The connection has ended, or could not be made in time. The router sets no time limit on connecting. */
        void closed(String why);
    }
}
