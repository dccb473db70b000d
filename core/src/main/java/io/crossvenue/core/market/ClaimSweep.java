package io.crossvenue.core.market;

import org.jspecify.annotations.Nullable;

/**
 * Drops a book's spent claims soon after its child has ended. They would otherwise stay until an order next looks at that
 * book, and thousands of books' claims would lengthen every collection.
 */
public final class ClaimSweep {
    /** A book is swept this many children later. Its feed has nearly always caught up by then. */
    static final int DELAY = 256;

    private final @Nullable OwnBook[] books = new OwnBook[DELAY];
    private final VenueBooks[] feeds = new VenueBooks[DELAY];
    private int next;

    public void childEnded(OwnBook book, VenueBooks feed) {
        OwnBook due = books[next];
        if (due != null) {
            due.expireClaims(feeds[next]);
        }
        books[next] = book;
        feeds[next] = feed;
        next = (next + 1) % DELAY;
    }
}
