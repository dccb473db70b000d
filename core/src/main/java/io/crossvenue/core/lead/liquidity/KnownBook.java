package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnBook;
import org.jspecify.annotations.Nullable;

/** What {@link Liquidity} has worked out about one book, in one place so that a plan finds all of it with one load. */
final class KnownBook {
    final Book book;

    @Nullable
    OwnBook own;

    @Nullable
    Gateway gateway;

    /** They hold while the desk's stamp and the book's version are these. */
    @Nullable
    ListingRules rules;

    int rulesStamp;
    int rulesVersion;

    Availability availability = Availability.AWAY;
    long availabilityLook;

    /** Whether the book's size counts for that taker. */
    boolean counts;

    @Nullable
    Object countsFor;

    long countsLook;

    /** Whether an earlier leader has sent a child to rest there, as far as this one has heard. */
    boolean restedBeforeTerm;

    /** Whether {@link FeedDoubts} has read it, and when it last did. */
    boolean read;

    long readNs;

    /** The book's latest absence, which its last word tells from another, and when that stops mattering. */
    long awaitedSinceMicros = Long.MIN_VALUE;

    long awaitedUntilNs;

    KnownBook(Book book) {
        this.book = book;
    }
}
