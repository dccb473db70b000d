package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Time;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Side;
import java.util.HashSet;
import java.util.Set;

/** Why a whole book may mislead {@link OtherFirms}: it has gone, it is half read, or it is older than this leader. */
final class FeedDoubts {
    /** A book that has just gone, or has yet to come, may hold the best price for this long. */
    private static final long AWAITED_NS = 2_000 * Time.MILLIS;
    /** Some venues take minutes to describe all their books. A feed is still at it until it has described none for this long. */
    private static final long DESCRIBING_MICROS = 10_000_000;
    /** A feed that falls silent is known to be lost within this time of its last word. */
    private static final long SILENCE_MICROS = 1_000_000;

    private final Liquidity liquidity;
    private final Time time;
    /** The venues whose feeds have passed the term's start, by more than an estimated time is usually wrong. */
    private final Set<String> passed = new HashSet<>();

    private Set<Listing> changedBeforeTerm = Set.of();
    private boolean leading;
    private long termStartNs;

    FeedDoubts(Liquidity liquidity, Time time) {
        this.liquidity = liquidity;
        this.time = time;
        termStartNs = time.nowNs();
    }

    void startTerm() {
        leading = true;
        termStartNs = time.nowNs();
        changedBeforeTerm = liquidity.restingSizes.latelyChanged();
    }

    /** Whether the book may lack what the last leader's children did to it. Only that leader kept track of those. */
    boolean beforeTerm(Book book) {
        if (!leading || !liquidity.known(book).restedBeforeTerm || passed.contains(book.venue())) {
            return false;
        }
        if (!liquidity.gateway(book).timing().knowsClock()) {
            return time.nowNs() - termStartNs < AWAITED_NS;
        }
        long pastMicros = book.feed().caughtUpMicros() - termStartMicros(book);
        if (pastMicros >= RestingSizes.FEED_TIME_ERROR_MICROS) {
            passed.add(book.venue());
            return false;
        }
        return pastMicros < 0 || changedBeforeTerm.contains(book.listing());
    }

    /** On the venue's clock, or a time that no report has reached if that is not known. It is 0 if no earlier leader had a child there. */
    long inheritedAtMicros(Book book) {
        if (!leading || !liquidity.known(book).restedBeforeTerm) {
            return 0;
        }
        return liquidity.gateway(book).timing().knowsClock() ? termStartMicros(book) : Long.MAX_VALUE;
    }

    private long termStartMicros(Book book) {
        return liquidity.gateway(book).firstArrivalMicros() - (time.nowNs() - termStartNs) / 1_000;
    }

    /** The best price that the book may have and does not show, or 0. */
    int bestUnshown(Book book, Side maker) {
        KnownBook known = liquidity.known(book);
        boolean watched = known.read && time.nowNs() - known.readNs < AWAITED_NS;
        known.read = true;
        known.readNs = time.nowNs();
        if (!book.stale() && book.state() != Book.State.AWAITED) {
            return book.halfChanged() ? any(maker) : 0; // The rest of the batch may put the level back.
        }
        if (known.awaitedSinceMicros != book.staleSinceMicros()) {
            known.awaitedSinceMicros = book.staleSinceMicros();
            known.awaitedUntilNs = time.nowNs() + AWAITED_NS - (watched || !book.seen() ? 0 : alreadyAwaitedNs(book));
        }
        if (time.nowNs() - known.awaitedUntilNs >= 0 && !book.feed().describedABookWithin(DESCRIBING_MICROS)) {
            return 0;
        } else if (!book.seen()) {
            // A router may lead before it has dialled every feed.
            return book.feed().live() || time.nowNs() - termStartNs < AWAITED_NS ? any(maker) : 0;
        }
        Ladder last = book.staleSide(maker);
        return last.depth() == 0 ? 0 : last.price(0);
    }

    /** Only for a feed that was lost while nobody watched does the venue's clock have to say when. */
    private long alreadyAwaitedNs(Book book) {
        long micros = time.wallMicros() - book.staleSinceMicros() - SILENCE_MICROS;
        return Math.max(0, Math.min(AWAITED_NS / 1_000, micros)) * 1_000;
    }

    private static int any(Side maker) {
        return maker == Side.BUY ? Dollars.ONE - 1 : 1;
    }
}
