package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Something to trade.
 *
 * @param listings where it trades; if empty, on every venue that knows its name, as YES
 * @param terms by venue, for the listings whose terms an operator has set
 */
public record Contract(String name, String title, List<Listing> listings, Map<String, ListingTerms> terms) {
    private static final int TITLE_LENGTH_MAX = 300;

    public Contract {
        terms = Objects.requireNonNullElse(terms, Map.of()); // Format version 1 has none.
    }

    public Contract(String name, String title, List<Listing> listings) {
        this(name, title, listings, Map.of());
    }

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public Contract checked() {
        Names.check("contract", name);
        Refusal.require(
                title.length() <= TITLE_LENGTH_MAX, "title may have at most " + TITLE_LENGTH_MAX + " characters");
        Set<String> venues = new HashSet<>();
        for (Listing listing : listings) {
            Names.checkSymbol(listing.symbol());
            Refusal.require(venues.add(listing.venue()), name + " is listed twice on " + listing.venue());
        }
        terms.values().forEach(ListingTerms::checked);
        return this;
    }

    public ListingTerms termsOn(String venue) {
        return terms.getOrDefault(venue, ListingTerms.NONE);
    }

    public Contract withTerms(String venue, ListingTerms set) {
        Map<String, ListingTerms> all = new TreeMap<>(terms);
        all.compute(venue, (same, old) -> set.equals(ListingTerms.NONE) ? null : set);
        return new Contract(name, title, listings, all);
    }

    /** Terms stay with each symbol that stays, whichever outcome it stands for. */
    public Contract with(String newTitle, List<Listing> newListings) {
        Contract relisted = new Contract(name, newTitle, newListings);
        Map<String, ListingTerms> kept = new TreeMap<>(terms);
        kept.keySet().removeIf(venue -> !Objects.equals(symbolOn(venue), relisted.symbolOn(venue)));
        return new Contract(name, newTitle, newListings, kept);
    }

    public @Nullable String symbolOn(String venue) {
        Listing listing = on(venue);
        return listing == null ? null : listing.symbol();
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
