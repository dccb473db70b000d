package io.crossvenue.router.call;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.plan.ListingState;
import io.crossvenue.core.plan.MergedBook;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary form of a merged book between routers. A venue is named by its first level, and by its number after that. */
final class BookFormat {
    private final List<String> venues = new ArrayList<>();

    ByteWriter write(ByteWriter out, MergedBook book) {
        out.list(book.bids(), this::row)
                .list(book.asks(), this::row)
                .list(
                        book.listings(),
                        (to, listing) -> venue(to.text(listing.contract()), listing.venue())
                                .text(listing.symbol())
                                .text(listing.state().name())
                                .flag(listing.halted())
                                .signed(listing.tick())
                                .signed(listing.minSize())
                                .signed(listing.sizeStep())
                                .flag(listing.unknownSymbol()));
        return price(price(out, book.market().toBuy()), book.market().toSell());
    }

    MergedBook read(ByteReader in) {
        return new MergedBook(
                in.list(this::row),
                in.list(this::row),
                in.list(from -> new ListingState(
                        from.text(),
                        venue(from),
                        from.text(),
                        Book.State.valueOf(from.text()),
                        from.flag(),
                        (int) from.signed(),
                        from.signed(),
                        from.signed(),
                        from.flag())),
                new MergedBook.Market(price(in), price(in)));
    }

    private void row(ByteWriter out, MergedBook.Row row) {
        Level level = row.level();
        venue(out, level.venue())
                .signed(level.price())
                .signed(level.netMicros())
                .signed(level.size());
        price(out.signed(row.own()), row.limitToTake());
    }

    private MergedBook.Row row(ByteReader in) {
        return new MergedBook.Row(
                new Level(venue(in), (int) in.signed(), in.signed(), in.signed()), in.signed(), price(in));
    }

    private ByteWriter venue(ByteWriter out, String venue) {
        int known = venues.indexOf(venue);
        if (known >= 0) {
            return out.number(known);
        }
        venues.add(venue);
        return out.number(venues.size() - 1).text(venue);
    }

    private String venue(ByteReader in) {
        int number = in.intNumber();
        ByteReader.require(number >= 0 && number <= venues.size(), "a book's venue has no name");
        if (number == venues.size()) {
            venues.add(in.text());
        }
        return venues.get(number);
    }

    private static ByteWriter price(ByteWriter out, @Nullable Integer price) {
        return price == null ? out.flag(false) : out.flag(true).signed(price);
    }

    private static @Nullable Integer price(ByteReader in) {
        return in.flag() ? Integer.valueOf((int) in.signed()) : null;
    }
}
