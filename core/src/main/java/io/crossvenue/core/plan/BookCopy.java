package io.crossvenue.core.plan;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A contract's books at one moment. Copying is quick, and any thread may then do the slower work of merging them. */
public final class BookCopy {
    private static final int DEPTH = 100;

    private final List<OnVenue> venues = new ArrayList<>();

    /** Only the book's listing is read later, and that never changes. */
    private record OnVenue(Book book, ListingRules rules, ListingState state, Ladder bids, Ladder asks) {}

    public BookCopy(List<Book> books, Desk desk, long wallMicros) {
        for (Book book : books) {
            Contract contract = desk.contract(book.contract());
            ListingRules rules = book.rulesUnder(desk, wallMicros);
            venues.add(new OnVenue(
                    book,
                    rules,
                    ListingState.of(book, books, contract, rules),
                    book.side(Side.BUY).copy(DEPTH),
                    book.side(Side.SELL).copy(DEPTH)));
        }
    }

    public MergedBook merged(Outcome outcome) {
        return new MergedBook(
                levels(outcome, Side.SELL),
                levels(outcome, Side.BUY),
                venues.stream().map(OnVenue::state).toList());
    }

    /** The levels that a taker on this side would meet, best net price first. */
    private List<Level> levels(Outcome outcome, Side taker) {
        List<Level> levels = new ArrayList<>();
        for (OnVenue venue : venues) {
            Ladder ladder = outcome.side(taker, Outcome.YES) == Side.BUY ? venue.asks : venue.bids;
            for (int rank = 0; rank < ladder.depth(); rank++) {
                levels.add(Offer.level(venue.book, venue.rules, outcome, taker, ladder.price(rank), ladder.size(rank)));
            }
        }
        levels.sort(Comparator.comparingLong(level -> taker.cost(level.netMicros())));
        return levels;
    }
}
