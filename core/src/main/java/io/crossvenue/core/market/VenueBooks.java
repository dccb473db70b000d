package io.crossvenue.core.market;

import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One venue's books for one shard, kept up by that venue's feed. A book's key is its place in {@link #books}. */
public final class VenueBooks {
    private final String venue;
    private final List<Book> books = new ArrayList<>();
    private long caughtUpMicros;
    private boolean live;
    private boolean halted;
    /** Books whose symbols the venue has said that it does not know. */
    private final Set<Book> unlisted = new LinkedHashSet<>();

    VenueBooks(String venue) {
        this.venue = venue;
    }

    public String venue() {
        return venue;
    }

    /** It only grows. A book whose listing has changed stays here, unused. */
    public List<Book> books() {
        return Collections.unmodifiableList(books);
    }

    /** Every change up to this time on the venue's clock is in the books. */
    public long caughtUpMicros() {
        return caughtUpMicros;
    }

    public boolean live() {
        return live;
    }

    /** Whether the venue says that it takes no orders for now. */
    public boolean halted() {
        return halted;
    }

    public void halt(boolean now) {
        halted = now;
    }

    public Set<Book> unlisted() {
        return Collections.unmodifiableSet(unlisted);
    }

    public void reset(int key, Book.State state) {
        if (key >= 0 && key < books.size()) {
            Book book = books.get(key);
            if (state == Book.State.UNLISTED) {
                unlisted.add(book);
            } else {
                unlisted.remove(book);
            }
            book.reset(state);
        }
    }

    public void publish(int key, ListingTerms terms) {
        if (key >= 0 && key < books.size()) {
            books.get(key).publish(terms);
        }
    }

    public void level(int key, boolean bid, int price, long size) {
        if (key >= 0 && key < books.size() && price > 0 && price < Dollars.ONE) {
            books.get(key).set(bid ? Side.BUY : Side.SELL, price, Math.min(size, Terms.SIZE_MAX * 1_000));
        }
    }

    public void caughtUp(long venueMicros) {
        caughtUpMicros = venueMicros;
        live = true;
    }

    /** After a gap or silence no open book can be trusted until its next snapshot. */
    public void broke() {
        live = false;
        halted = false;
        for (Book book : books) {
            if (book.state() == Book.State.OPEN) {
                book.reset(Book.State.AWAITED);
            }
        }
    }

    Book add(String contract, Listing listing) {
        Book book = new Book(contract, this, listing);
        books.add(book);
        return book;
    }
}
