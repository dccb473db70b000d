package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Something to trade.
 *
 * @param listings where it trades; if empty, on every venue that knows its name, as YES
 */
public record Contract(String name, String title, List<Listing> listings) {
    private static final int TITLE_LENGTH_MAX = 300;

    public Contract {
        Names.check("contract", name);
        Refusal.require(
                title.length() <= TITLE_LENGTH_MAX, "title may have at most " + TITLE_LENGTH_MAX + " characters");
        Set<String> venues = new HashSet<>();
        for (Listing listing : listings) {
            Names.checkSymbol(listing.symbol());
            Refusal.require(venues.add(listing.venue()), name + " is listed twice on " + listing.venue());
        }
    }

    public @Nullable Listing on(String venue) {
        for (Listing listing : listings) {
            if (listing.venue().equals(venue)) {
                return listing;
            }
        }
        return listings.isEmpty() ? new Listing(venue, name, Outcome.YES) : null;
    }
}
