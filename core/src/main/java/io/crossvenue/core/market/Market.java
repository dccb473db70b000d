package io.crossvenue.core.market;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.OrderIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A shard's books. Every replica keeps them, so that a new leader can plan at once, and none of it is logged. */
public final class Market {
    private final int shard;
    private final int shards;
    private final Map<String, VenueBooks> feeds = new LinkedHashMap<>();
    private final Map<String, List<Book>> byContract = new HashMap<>();
    private Desk followed = Desk.EMPTY;
    private int booksMade;

    public Market(int shard, int shards) {
        this.shard = shard;
        this.shards = shards;
    }

    public VenueBooks feed(String venue) {
        return feeds.computeIfAbsent(venue, VenueBooks::new);
    }

    /** One more than the highest {@link Book#number}. */
    public int booksMade() {
        return booksMade;
    }

    /** One for each venue that the desk says lists it. */
    public List<Book> books(String contract) {
        return byContract.getOrDefault(contract, List.of());
    }

    /** Whether these books' venues have closed their contract: one at least says so, and none may yet trade it. */
    public static boolean closed(List<Book> books) {
        boolean closed = false;
        for (Book book : books) {
            if (book.state() == Book.State.OPEN || book.state() == Book.State.AWAITED) {
                return false;
            }
            closed |= book.state() == Book.State.CLOSED;
        }
        return closed;
    }

    /** Adds a book for each new listing, and drops those of listings that are gone. */
    public void follow(Desk desk) {
        boolean sameVenues = desk.venues().size() == followed.venues().size();
        for (Contract contract :
                sameVenues && desk.sharesContractsWith(followed) ? List.<Contract>of() : desk.contracts()) {
            boolean same = sameVenues && contract.equals(followed.contract(contract.name()));
            if (!same && OrderIds.shardOfContract(contract.name(), shards) == shard) {
                List<Book> before = books(contract.name());
                List<Book> now = booksOf(desk, contract);
                byContract.put(contract.name(), now);
                before.stream()
                        .filter(book -> !now.contains(book))
                        .forEach(book -> book.feed().drop(book));
            }
        }
        followed = desk;
    }

    private List<Book> booksOf(Desk desk, Contract contract) {
        List<Book> books = new ArrayList<>();
        for (VenueTerms venue : desk.venues()) {
            Listing listing = contract.on(venue.name());
            if (listing != null) {
                books.add(books(contract.name()).stream()
                        .filter(book -> book.listing().equals(listing))
                        .findFirst()
                        .orElseGet(() -> feed(venue.name()).add(booksMade++, contract.name(), listing)));
            }
        }
        return books;
    }
}
