package io.crossvenue.venue.feed;

import io.crossvenue.venue.book.BookSide;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Quantities;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Size that the feed shows and no book holds. Matching and the record of prices that could be had know nothing of it. */
public final class Phantoms {
    private final Context context;
    private final Books books;
    private final BookSide.Watcher feed;
    private Map<Level, Long> sizes = Map.of();

    private record Level(int contract, boolean bid, int price) {}

    Phantoms(Context context, Books books, BookSide.Watcher feed) {
        this.context = context;
        this.books = books;
        this.feed = feed;
    }

    /** The event with a price, which then stays wherever the market goes. */
    public VenueEvent.Phantom priced(int contract, VenueEvent.Phantom event) {
        int price = event.price() == null ? bestPlace(contract, event.bid()) : tenThousandths(event.price());
        books.listings().of(contract).requireValid(price);
        return new VenueEvent.Phantom(
                event.contract(), event.side(), BigDecimal.valueOf(price, 4), event.size(), event.forSec());
    }

    /** Shows the {@link #priced} events that are in force, and no others. */
    public void show(List<VenueEvent.Phantom> events) {
        Map<Level, Long> before = sizes;
        sizes = new LinkedHashMap<>();
        for (VenueEvent.Phantom event : events) {
            int price = tenThousandths(Objects.requireNonNull(event.price()));
            sizes.merge(
                    new Level(context.contract(event.contract()), event.bid(), price),
                    event.size() * Quantities.ONE,
                    Long::sum);
        }
        Stream.concat(before.keySet().stream(), sizes.keySet().stream())
                .distinct()
                .filter(level -> !Objects.equals(before.get(level), sizes.get(level)))
                .filter(level -> books.trading(level.contract) == Trading.OPEN)
                .forEach(level -> feed.level(level.contract, level.bid, level.price, realSize(level)));
    }

    /** The best price that has any, or 0. */
    public int best(int contract, boolean bid) {
        int best = 0;
        for (Level level : sizes.keySet()) {
            if (level.contract == contract && level.bid == bid && (best == 0 || bid == (level.price > best))) {
                best = level.price;
            }
        }
        return best;
    }

    long at(int contract, boolean bid, int price) {
        return sizes.isEmpty() ? 0 : sizes.getOrDefault(new Level(contract, bid, price), 0L);
    }

    /** Adds the contract's levels that have no real size. */
    void addEmptyLevels(int contract, Changes snapshot) {
        sizes.forEach((level, size) -> {
            if (level.contract == contract && realSize(level) == 0) {
                snapshot.addLevel(contract, level.bid, level.price, size);
            }
        });
    }

    private long realSize(Level level) {
        return books.side(level.contract, level.bid).sizeAt(level.price);
    }

    /** On an empty side, this is the price furthest from the market. */
    private int bestPlace(int contract, boolean bid) {
        BookSide side = books.side(contract, bid);
        int tick = books.listings().of(contract).tick();
        if (side.depth() == 0) {
            return bid ? tick : (Books.DOLLAR - 1) / tick * tick;
        }
        int best = Math.max(1, side.price(0) / tick) * tick;
        int better = best + (bid ? tick : -tick);
        return Books.inRange(better) && !books.side(contract, !bid).reachedBy(better) ? better : best;
    }

    private static int tenThousandths(BigDecimal dollars) {
        return dollars.movePointRight(4).intValueExact();
    }
}
