package io.crossvenue.venue.book;

import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Quantities;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Every contract's book, and whether it trades here. Sizes are in hundredths of a contract. */
public final class Books {
    /** What a contract pays, in the unit of prices. A price lies strictly between 0 and this. */
    public static final int DOLLAR = 10_000;

    public static final long SIZE_MAX = 1_000_000_000 * Quantities.ONE;

    private final BookSide[] sides;
    private final Trading[] trading;
    private final Listings listings;
    private final long step;
    private final List<BookSide.Watcher> watchers = new ArrayList<>();

    public Books(VenueConfig config, IntPredicate listed, BookSide.Watcher watcher) {
        sides = new BookSide[2 * config.contracts()];
        Arrays.setAll(sides, i -> new BookSide(i / 2, i % 2 == 0, this::changed));
        watchers.add(watcher);
        trading = new Trading[config.contracts()];
        Arrays.setAll(trading, contract -> listed.test(contract) ? Trading.OPEN : Trading.UNLISTED);
        step = config.venue().step();
        listings = new Listings(config.venue());
    }

    /** From now on, this one hears of each change too. */
    public void alsoTell(BookSide.Watcher another) {
        watchers.add(another);
    }

    private void changed(int contract, boolean bid, int price, long size) {
        for (BookSide.Watcher watcher : watchers) {
            watcher.level(contract, bid, price, size);
        }
    }

    public BookSide side(int contract, boolean bid) {
        return sides[2 * contract + (bid ? 0 : 1)];
    }

    /** A contract of -1 is unlisted. */
    public Trading trading(int contract) {
        return contract < 0 ? Trading.UNLISTED : trading[contract];
    }

    public void markClosed(int contract) {
        trading[contract] = Trading.CLOSED;
    }

    /** Every size is a multiple of this. */
    public long step() {
        return step;
    }

    public Listings listings() {
        return listings;
    }

    public static boolean inRange(int price) {
        return price > 0 && price < DOLLAR;
    }
}
