package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a row of a sheet, a command or a request says of one contract. Whatever it does not mention stays as it is.
 *
 * @param closesAtMicros 0 for no closing time
 * @param symbols by venue
 * @param outcomes by venue; a new listing without one is for YES
 * @param removed venues where it is no longer listed
 * @param shard see {@link io.crossvenue.core.desk.ShardChooser}, which must then be given the contract
 * @param onlyThese the symbols are all that it has, so that with none it trades everywhere under its name
 */
public record ContractEdit(
        String name,
        @Nullable String title,
        @Nullable String event,
        @Nullable Long closesAtMicros,
        Map<String, String> symbols,
        Map<String, Outcome> outcomes,
        Set<String> removed,
        boolean onlyThese,
        @Nullable Integer shard) {
    /** The contract after the edit. {@code old} is null for a new one. */
    public Contract applyTo(@Nullable Contract old, Collection<String> venues) {
        Contract before = old != null ? old : new Contract(name, "", List.of());
        Map<String, Listing> listings = new LinkedHashMap<>();
        if (!onlyThese) {
            before.listings().forEach(listing -> listings.put(listing.venue(), listing));
            if (listings.isEmpty() && symbols.isEmpty() && !removed.isEmpty()) {
                venues.forEach(venue -> listings.put(venue, before.on(venue)));
            }
        }
        symbols.forEach((venue, symbol) -> {
            Listing was = before.on(venue);
            listings.put(venue, new Listing(venue, symbol, was == null ? Outcome.YES : was.outcome()));
        });
        for (String venue : removed) {
            Refusal.require(venues.contains(venue), "unknown venue '" + venue + "'");
            Refusal.require(!symbols.containsKey(venue), name + " cannot both get and lose a symbol on " + venue);
            listings.remove(venue);
        }
        Refusal.require(
                removed.isEmpty() || !listings.isEmpty(),
                "this removes the last symbol of " + name
                        + ", which would then trade everywhere under its name; to stop it, use its kill switch");
        outcomes.forEach((venue, outcome) -> {
            Refusal.require(
                    outcome == Outcome.YES || listings.containsKey(venue),
                    "opposite names " + venue + ", where " + name + " has no symbol");
            listings.computeIfPresent(venue, (same, listing) -> new Listing(venue, listing.symbol(), outcome));
        });
        return before.with(Objects.requireNonNullElse(title, before.title()), List.copyOf(listings.values()))
                .inEvent(Objects.requireNonNullElse(event, before.event()))
                .closingAt(Objects.requireNonNullElse(closesAtMicros, before.closesAtMicros()))
                .onShard(shard != null ? shard : before.shard())
                .checked();
    }
}
