package io.crossvenue.core.lead.release;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.CustomerOrders;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.OwnBook;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Other firms' best price in one contract, as stops see it. A trigger cannot be undone, so whatever is in doubt holds it back. */
final class TriggerPrice {
    /** A book that has just gone, or has yet to come, may hold the best price for this long. */
    private static final long AWAITED_NS = 2_000 * Time.MILLIS;
    /** A feed that falls silent is known to be lost within this time of its last word. */
    private static final long SILENCE_MICROS = 1_000_000;

    private static final long NO_PRICE = Long.MIN_VALUE;
    private static final long NONE = Long.MAX_VALUE;

    private final Liquidity liquidity;
    private final Time time;
    private final LongSupplier leadingSinceNs;
    private final Map<Book, Awaited> awaited = new HashMap<>(0);
    private boolean readBefore;

    /** Bounds on the best price, as costs to the taker. If no other firm surely shows a price, the lower bound reaches no stop. */
    record Reading(long atLeast, long atMost, boolean inDoubt) {}

    /** One absence of a book, which its last word tells from another. */
    private record Awaited(long lastWordMicros, long untilNs) {}

    TriggerPrice(Liquidity liquidity, Time time, LongSupplier leadingSinceNs) {
        this.leadingSinceNs = leadingSinceNs;
        this.liquidity = liquidity;
        this.time = time;
    }

    Reading read(List<Book> books, Side taker) {
        long possible = NONE;
        long sure = NONE;
        for (Book book : books) {
            Ladder ladder = book.side(taker.opposite());
            if (liquidity.halted(book) || liquidity.crossed.barred(book)) {
                continue;
            } else if (book.stale() || book.state() == Book.State.AWAITED) {
                possible = Math.min(possible, whileAwaited(book, taker));
                continue;
            } else if (book.halfChanged()) {
                possible = NO_PRICE; // The rest of the batch may put the level back.
            }
            OwnBook ours = liquidity.current(book);
            CustomerOrders customers = ours.contract().customers();
            OwnBook theirs = customers == null ? null : customers.on(book.venue());
            if (theirs != null) {
                theirs.expireClaims(book.feed());
            }
            for (int rank = 0; rank < ladder.depth() && taker.cost(ladder.price(rank)) < sure; rank++) {
                int price = ladder.price(rank);
                long shown = ladder.size(rank);
                long atMost = theirs == null ? shown : theirs.freeSizeAtMost(taker, price, shown);
                long atLeast = theirs == null ? shown : theirs.freeSize(taker, price, shown);
                if (shown != ours.contract().restingSize(book.venue(), taker.opposite(), price)
                        || ours.freeSizeAtMost(taker, price, atMost) > 0) {
                    possible = Math.min(possible, taker.cost(price));
                }
                if (ours.unclaimed(taker, price, ours.othersSize(taker.opposite(), price, atLeast)) > 0) {
                    sure = taker.cost(price);
                }
            }
        }
        readBefore = true;
        return new Reading(sure == NONE ? NO_PRICE : possible, sure, possible < sure);
    }

    /** The lowest cost that a book which is not known may have. */
    private long whileAwaited(Book book, Side taker) {
        Awaited known = awaited.get(book);
        if (known == null || known.lastWordMicros != book.staleSinceMicros()) {
            known = new Awaited(book.staleSinceMicros(), time.nowNs() + AWAITED_NS - alreadyAwaitedNs(book));
            awaited.put(book, known);
        }
        if (time.nowNs() - known.untilNs >= 0) {
            return NONE;
        } else if (!book.seen()) {
            // A router may lead before it has dialled every feed.
            return book.feed().live() || time.nowNs() - leadingSinceNs.getAsLong() < AWAITED_NS ? NO_PRICE : NONE;
        }
        Ladder last = book.staleSide(taker.opposite());
        return last.depth() == 0 ? NONE : taker.cost(last.price(0));
    }

    /** Only for a feed that was lost before anybody watched does the venue's clock have to say when. */
    private long alreadyAwaitedNs(Book book) {
        long micros = time.wallMicros() - book.staleSinceMicros() - SILENCE_MICROS;
        return readBefore || !book.seen() ? 0 : Math.max(0, Math.min(AWAITED_NS / 1_000, micros)) * 1_000;
    }
}
