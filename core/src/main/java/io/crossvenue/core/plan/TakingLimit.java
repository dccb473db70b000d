package io.crossvenue.core.plan;

import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the tightest limit at which an order takes a level. A net price is no such limit, since the planner must allow for the worst rounding of the fee. */
final class TakingLimit {
    private TakingLimit() {}

    /** A price of the outcome. Null if no valid limit takes the level, as when its price and fee come to more than 1. */
    static @Nullable Integer of(Book book, ListingRules rules, Outcome outcome, Side taker, int yesPrice, long size) {
        int childPrice =
                Outcome.YES.price(Offer.onTick(book, rules, outcome.side(taker, Outcome.YES), yesPrice), outcome);
        long wanted = Math.max(rules.sizeStep(), Sizes.roundDown(size, rules.sizeStep()));
        IntPredicate takes = limit -> Offer.worthTaking(
                new WorstFill(rules, book.listing(), new Terms(taker, outcome, wanted, limit, TimeInForce.IOC, 0))
                        .sizeAt(childPrice, false, wanted),
                wanted);

        int enough = taker == Side.BUY ? Dollars.ONE : 0;
        int tooTight = Dollars.ONE - enough;
        if (!takes.test(enough)) {
            return null;
        }
        while (Math.abs(enough - tooTight) > 1) {
            int middle = (enough + tooTight) / 2;
            if (takes.test(middle)) {
                enough = middle;
            } else {
                tooTight = middle;
            }
        }
        return enough;
    }
}
