package io.crossvenue.core.plan;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.market.Book;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A contract on one venue, as a replica sees it now.
 *
 * @param unknownSymbol the venue does not know the symbol, and that looks like a mistake
 */
public record ListingState(
        String contract,
        String venue,
        String symbol,
        Book.State state,
        boolean halted,
        int tick,
        long minSize,
        long sizeStep,
        boolean unknownSymbol) {

    /** A contract with no symbols of its own is expected to be unknown on some venues, but not on all. */
    public static ListingState of(Book book, List<Book> onAllVenues, @Nullable Contract contract, ListingRules rules) {
        boolean unknown = book.state() == Book.State.UNLISTED
                && ((contract != null && !contract.listings().isEmpty())
                        || onAllVenues.stream().allMatch(other -> other.state() == Book.State.UNLISTED));
        return new ListingState(
                book.contract(),
                book.venue(),
                book.listing().symbol(),
                book.state(),
                book.halted(),
                rules.tick(),
                rules.minRestingSize(),
                rules.sizeStep(),
                unknown);
    }
}
