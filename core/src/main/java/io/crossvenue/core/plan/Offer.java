package io.crossvenue.core.plan;

import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Claims;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Size on one venue that an order may take: free, clear of the desk's own orders, and safe for its limit.
 *
 * @param levels best first, in prices of the order's outcome; never empty
 */
public record Offer(Book book, VenueTerms venue, List<Level> levels) {
    /** Null if the book has nothing for this order. Levels past {@code wanted} are left out. */
    public static @Nullable Offer of(
            Book book, VenueTerms venue, Claims claims, Terms terms, long wanted, long wallMicros) {
        Side side = terms.yesSide();
        Ladder ladder = book.side(side.opposite());
        claims.expire(book);
        if (ladder.depth() == 0) {
            return null;
        }
        long reach = side.cost(claims.reach(venue.name(), side, false));
        WorstFill worst = new WorstFill(venue, book.listing(), terms, wallMicros);
        List<Level> levels = new ArrayList<>(4);
        long total = 0;
        for (int rank = 0; rank < ladder.depth() && total < wanted && side.cost(ladder.price(rank)) <= reach; rank++) {
            int yesPrice = ladder.price(rank);
            // A child is admitted whole, so its size so far counts against each further level.
            long room = worst.sizeAt(Outcome.YES.price(yesPrice, terms.outcome()), false, wanted) - total;
            long size = Math.min(wanted - total, claims.unclaimed(venue.name(), side, yesPrice, ladder.size(rank)));
            // A fee that rounds down may admit a contract or two. Taking a level in such bites costs a child for each.
            if (room <= 0 || room < size) {
                break;
            }
            if (size > 0) {
                levels.add(level(book, venue.feeAt(wallMicros), terms.outcome(), terms.side(), yesPrice, size));
                total += size;
            }
        }
        return levels.isEmpty() ? null : new Offer(book, venue, levels);
    }

    /** A level as a taker of this outcome on this side sees it. */
    public static Level level(Book book, FeeSchedule fee, Outcome outcome, Side taker, int yesPrice, long size) {
        int price = Outcome.YES.price(yesPrice, outcome);
        long feeMicros = fee.expectedMicros(
                fee.taker(), Outcome.YES.price(yesPrice, book.listing().outcome()));
        return new Level(
                book.feed().venue(), price, price * Dollars.MICROS_PER_PRICE_UNIT + taker.cost(feeMicros), size);
    }

    public long size() {
        long size = 0;
        for (Level level : levels) {
            size += level.size();
        }
        return size;
    }

    /** The price that a child needs in order to reach all of it. */
    public int worstPrice() {
        return levels.get(levels.size() - 1).price();
    }

    /** What taking all of it would cost, with one fill at each level. */
    public Quote.Leg priced(Terms terms, long wallMicros) {
        FeeSchedule fee = venue.feeAt(wallMicros);
        long gross = 0;
        long fees = 0;
        long surplus = 0;
        for (Level level : levels) {
            long levelFee = fee.feeMicros(
                    fee.taker(),
                    terms.outcome().price(level.price(), book.listing().outcome()),
                    level.size());
            gross += level.price() * Dollars.MICROS_PER_PRICE_UNIT * level.size();
            fees += levelFee;
            surplus += terms.surplusMicros(level.price(), level.size(), levelFee);
        }
        return new Quote.Leg(venue.name(), worstPrice(), size(), gross, fees, surplus);
    }
}
