package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Something to trade.
 *
 * @param listings where it trades; if empty, on every venue that knows its name, as YES
 * @param terms by venue, for the listings whose terms an operator has set
 * @param event groups contracts; empty if it is in no group
 * @param closesAtMicros when its orders end; 0 if no time is set
 * @param confirmed those of its listings that an operator says are right, however far their prices are from the others'
 * @param shard where it trades; null for the shard that its name hashes to, among those that the cluster was made with
 */
public record Contract(
        String name,
        String title,
        List<Listing> listings,
        Map<String, ListingTerms> terms,
        String event,
        long closesAtMicros,
        List<Listing> confirmed,
        @Nullable Integer shard) {
    public static final int TITLE_LENGTH_MAX = 300;

    public Contract {
        // Earlier releases stored fewer components.
        terms = Objects.requireNonNullElse(terms, Map.of());
        event = Objects.requireNonNullElse(event, "");
        confirmed = Objects.requireNonNullElse(confirmed, List.of());
    }

    public Contract(String name, String title, List<Listing> listings) {
        this(name, title, listings, Map.of(), "", 0, List.of(), null);
    }

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public Contract checked() {
        Names.check("contract", name);
        if (!event.isEmpty()) {
            Names.check("event", event);
        }
        Refusal.require(
                title.length() <= TITLE_LENGTH_MAX, "title may have at most " + TITLE_LENGTH_MAX + " characters");
        Refusal.require(shard == null || shard >= 0, "shard must be 0 or more");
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
        return new Contract(name, title, listings, all, event, closesAtMicros, confirmed, shard);
    }

    public Contract inEvent(String other) {
        return new Contract(name, title, listings, terms, other, closesAtMicros, confirmed, shard);
    }

    public Contract closingAt(long micros) {
        return new Contract(name, title, listings, terms, event, micros, confirmed, shard);
    }

    public Contract onShard(@Nullable Integer other) {
        return new Contract(name, title, listings, terms, event, closesAtMicros, confirmed, other);
    }

    public Contract confirming(Listing listing) {
        List<Listing> all =
                Stream.concat(confirmed.stream(), Stream.of(listing)).distinct().toList();
        return new Contract(name, title, listings, terms, event, closesAtMicros, all, shard);
    }

    /** Terms stay with each symbol that stays, whichever outcome it stands for. A confirmation is of both. */
    public Contract with(String newTitle, List<Listing> newListings) {
        Contract relisted = new Contract(name, newTitle, newListings);
        Map<String, ListingTerms> kept = new TreeMap<>(terms);
        kept.keySet().removeIf(venue -> !Objects.equals(symbolOn(venue), relisted.symbolOn(venue)));
        List<Listing> stillConfirmed = confirmed.stream()
                .filter(listing -> listing.equals(relisted.on(listing.venue())))
                .toList();
        return new Contract(name, newTitle, newListings, kept, event, closesAtMicros, stillConfirmed, shard);
    }

    /** Whether it has a symbol on one of these venues that its older version did not have there. */
    public boolean hasSymbolBeyond(Contract old, Collection<VenueTerms> venues) {
        return venues.stream()
                .map(VenueTerms::name)
                .anyMatch(venue -> symbolOn(venue) != null && !Objects.equals(symbolOn(venue), old.symbolOn(venue)));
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
