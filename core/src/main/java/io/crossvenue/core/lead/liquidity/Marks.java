package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.ledger.LastMarket;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.BestPrice;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.position.LossBook.Mark;
import io.crossvenue.core.position.Valuation;
import org.jspecify.annotations.Nullable;

/**
 * A leader's rule for the marks of the limit on daily loss. A mark is the middle of other firms' best bid and offer. While a side
 * or a venue is missing, or a price is in doubt, it stays where it was, but within the sides that are surely shown.
 */
public record Marks(Ledger ledger, Liquidity liquidity) {
    /**
     * Null if the contract has never had a price.
     *
     * @param afterGap the last mark may be from long before the day began
     */
    public @Nullable Mark next(String contract, @Nullable Mark last, boolean afterGap) {
        BestPrice bids = liquidity.others.best(contract, Side.BUY);
        BestPrice offers = liquidity.others.best(contract, Side.SELL);
        boolean crossed = offers.sure() != 0 && bids.sure() - offers.sure() >= CrossedListings.WIDE;
        long bid = crossed ? 0 : bids.sure() * Dollars.MICROS_PER_PRICE_UNIT;
        long offer = crossed ? 0 : offers.sure() * Dollars.MICROS_PER_PRICE_UNIT;
        boolean sure = bid + offer != 0 && !bids.inDoubt() && !offers.inDoubt();
        long was = last == null ? lastKnown(contract) : last.micros();
        boolean current = was != Valuation.NO_MARK && !afterGap && (last == null || last.current());
        if (sure && bid != 0 && offer != 0 && (was == Valuation.NO_MARK || hasEveryBook(contract))) {
            return new Mark(contract, (bid + offer) / 2, true);
        } else if (was == Valuation.NO_MARK) {
            return sure ? new Mark(contract, bid + offer, true) : null;
        }
        long bounded = Math.min(Math.max(was, bid), offer == 0 ? Long.MAX_VALUE : offer);
        // One side alone says nothing of an old mark that it does not reach.
        return new Mark(contract, bounded, current || (bid != 0 && offer != 0) || bounded == bid + offer);
    }

    /** Without the tightest venue, the middle of the rest can be far from any price that has traded. */
    private boolean hasEveryBook(String contract) {
        for (Book book : liquidity.books(contract)) {
            boolean shown = book.state() == Book.State.OPEN && !book.haltedForAll() && !book.stale();
            if (!shown && book.state() != Book.State.UNLISTED) {
                return false;
            }
        }
        return true;
    }

    /** For a contract that has just come to be held. Its first trade may have emptied a side. */
    private long lastKnown(String contract) {
        LastMarket logged = MarketMemory.logged(ledger, liquidity, contract);
        return logged == null
                ? Valuation.NO_MARK
                : (logged.toBuy() + logged.toSell()) * Dollars.MICROS_PER_PRICE_UNIT / 2;
    }
}
