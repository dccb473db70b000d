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
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** A contract's books at one moment. Copying is quick, and any thread may then do the slower work of merging them. */
public final class BookCopy {

    private final List<OnVenue> venues = new ArrayList<>();
    private final MergedBook.Market market;

    /** Only the book's listing is read later, and that never changes. */
    private record OnVenue(Book book, ListingRules rules, ListingState state, boolean tradable, Half bids, Half asks) {}

    /** One side of a book, with the desk's size at each rank. */
    @SuppressWarnings("ArrayRecordComponent") // Nothing else has the array.
    private record Half(Ladder ladder, long[] own) {
        static Half of(Book book, Side maker, OwnSizes desk) {
            Ladder ladder = book.side(maker).copy(MergedBook.DEPTH_MAX);
            long[] own = new long[ladder.depth()];
            Arrays.setAll(own, rank -> Math.min(ladder.size(rank), desk.at(book, maker, ladder.price(rank))));
            return new Half(ladder, own);
        }
    }

    public BookCopy(
            List<Book> books,
            Predicate<Book> tradable,
            OwnSizes own,
            MergedBook.Market ofYes,
            Desk desk,
            long wallMicros) {
        market = ofYes;
        for (Book book : books) {
            Contract contract = desk.contract(book.contract());
            ListingRules rules = book.rulesUnder(desk, wallMicros);
            venues.add(new OnVenue(
                    book,
                    rules,
                    ListingState.of(book, books, contract, rules),
                    tradable.test(book),
                    Half.of(book, Side.BUY, own),
                    Half.of(book, Side.SELL, own)));
        }
    }

    /** Each side has the best {@code depth} levels at most. */
    public MergedBook merged(Outcome outcome, int depth, TakingLimits limits) {
        return new MergedBook(
                levels(outcome, Side.SELL, depth, limits),
                levels(outcome, Side.BUY, depth, limits),
                venues.stream().map(OnVenue::state).toList(),
                market.as(outcome));
    }

    /** The levels that a taker on this side would meet, best net price first. */
    private List<MergedBook.Row> levels(Outcome outcome, Side taker, int depth, TakingLimits limits) {
        List<MergedBook.Row> levels = new ArrayList<>();
        for (OnVenue venue : venues) {
            Half half = outcome.side(taker, Outcome.YES) == Side.BUY ? venue.asks : venue.bids;
            Ladder ladder = half.ladder;
            TakingLimits.OfLevel limit =
                    venue.tradable ? limits.on(venue.book, venue.rules, outcome, taker) : (price, size) -> null;
            long through = 0;
            for (int rank = 0; rank < Math.min(depth, ladder.depth()); rank++) {
                through += ladder.size(rank);
                Level level =
                        Offer.level(venue.book, venue.rules, outcome, taker, ladder.price(rank), ladder.size(rank));
                levels.add(new MergedBook.Row(level, half.own[rank], limit.of(ladder.price(rank), through)));
            }
        }
        levels.sort(Comparator.comparingLong(row -> taker.cost(row.level().netMicros())));
        return List.copyOf(levels.subList(0, Math.min(depth, levels.size())));
    }
}
