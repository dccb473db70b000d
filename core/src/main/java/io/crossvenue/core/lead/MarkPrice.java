package io.crossvenue.core.lead;

import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.plan.OwnSizes;
import io.crossvenue.core.position.Valuation;

/** The price at which positions are valued: the middle of other firms' best bid and offer on any venue, before fees. */
final class MarkPrice {
    private MarkPrice() {}

    static long micros(Liquidity liquidity, String contract, OwnSizes own) {
        int bid = 0;
        int ask = Dollars.ONE;
        for (Book book : liquidity.books(contract)) {
            if (liquidity.isMarket(book)) {
                bid = best(book, Side.BUY, own, bid);
                ask = best(book, Side.SELL, own, ask);
            }
        }
        return bid == 0 || ask == Dollars.ONE ? Valuation.NO_MARK : (bid + ask) * Dollars.MICROS_PER_PRICE_UNIT / 2;
    }

    private static int best(Book book, Side maker, OwnSizes own, int soFar) {
        Ladder ladder = book.side(maker);
        for (int rank = 0; rank < ladder.depth() && maker.cost(ladder.price(rank) - soFar) > 0; rank++) {
            if (ladder.size(rank) > own.at(book, maker, ladder.price(rank))) {
                return ladder.price(rank);
            }
        }
        return soFar;
    }
}
