package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.PastContracts;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Listing;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What ties a contract to the symbols that it has or had: size that is held under them, and fills that may yet be busted.
 *
 * @param sinceMicros a fill from before then no longer counts
 * @param lastFilled by venue, the last child with a fill among the orders that are kept, where that has been looked up
 */
public record SymbolUse(
        Positions positions,
        RemovedSymbols removed,
        Desk desk,
        Contract contract,
        long sinceMicros,
        Function<String, @Nullable Child> lastFilled) {
    public SymbolUse knowing(Function<String, @Nullable Child> found) {
        return new SymbolUse(positions, removed, desk, contract, sinceMicros, found);
    }

    /** Whether the venue may have a recent fill that no position shows, since releases up to 0.4.0 kept only net sizes. */
    public boolean mayHideFillOn(String venue) {
        return positions.marks().recordsSinceMicros() > sinceMicros
                && (recordedOn(venue) != null || PastContracts.lastListing(desk, contract.name(), venue) != null)
                && positions.start().archivedThrough() > 0;
    }

    /** Names a recent fill or correction on one of these venues. Empty if there is none. */
    public Optional<String> filledOn(Predicate<String> venues) {
        return traders()
                .flatMap(trader -> position(trader).parts().stream()
                        .filter(part ->
                                venues.test(part.venue()) && lastFillMicros(trader, part) > Math.max(0, sinceMicros))
                        .map(part -> Holders.describe(trader) + " has a fill on " + part.venue()
                                + " that may yet be busted"))
                .findFirst()
                .or(() -> positions.in(contract.name()).holders().filledMicros().entrySet().stream()
                        .filter(last -> venues.test(last.getKey()) && last.getValue() > Math.max(0, sinceMicros))
                        .map(last -> "a broker's customer has a fill on " + last.getKey() + " that may yet be busted")
                        .findFirst())
                .or(() -> desk.venues().stream()
                        .map(VenueTerms::name)
                        .filter(venues)
                        .flatMap(venue -> Stream.ofNullable(lastFilled.apply(venue)))
                        .filter(child -> child.endedAtMicros() > sinceMicros)
                        .map(child ->
                                "child " + child.id() + " has a fill on " + child.venue() + " that may yet be busted")
                        .findFirst());
    }

    /** Names an unpaid position or a recent fill on its venue that may not be of this listing. Empty if there is none. */
    public Optional<String> otherThan(Listing listing) {
        String venue = listing.venue();
        Listing recorded = recordedOn(venue);
        // A turned listing's venue would report the opposite result, so the one that it has settles nothing.
        if (listing.equals(recorded)
                || (desk.ends().resolution(contract.name()).on(venue) != null && !turns(listing))) {
            return Optional.empty();
        }
        positions.requireComplete();
        return traders()
                .filter(trader -> held(trader, venue, recorded != null) != 0)
                .map(trader -> Holders.describe(trader) + " holds " + Sizes.text(held(trader, venue, recorded != null))
                        + " on " + venue)
                .findFirst()
                .or(() -> Optional.of("a broker's customer holds a position on " + venue)
                        .filter(held -> othersHoldOn(venue)))
                .or(() -> filledOn(venue::equals))
                .filter(use ->
                        recorded != null || !listing.equals(PastContracts.lastListing(desk, contract.name(), venue)));
    }

    public boolean lastFilledUnder(Listing listing) {
        Child child = lastFilled.apply(listing.venue());
        return child != null && child.intent().listing().equals(listing);
    }

    /** Whether it has its venue's last symbol stand for the other outcome. */
    public boolean turns(Listing listing) {
        Listing last = recordedOn(listing.venue());
        return last != null && last.symbol().equals(listing.symbol()) && last.outcome() != listing.outcome();
    }

    /** The venue's last listing. Null if it had none, or if a release up to 0.5.0 removed it. */
    public @Nullable Listing recordedOn(String venue) {
        return contract.on(venue) == null ? removed.of(contract.name(), venue) : contract.on(venue);
    }

    /** Size that was booked by hand on a venue that never had a symbol is waiting for its first, and does not count. */
    private long held(String trader, String venue, boolean hadSymbol) {
        TraderPosition position = position(trader);
        long size = position.costOn(venue).size();
        long byHand =
                adjustments(trader, venue).stream().mapToLong(Adjustment::size).sum();
        if (size != 0 && (hadSymbol || size != byHand)) {
            return size;
        }
        return position.carriedOn().contains(venue) ? position.carried() : 0;
    }

    /** Release 0.5.0 kept no time. A part that its adjustments do not explain may have filled up to the upgrade. */
    private long lastFillMicros(String trader, TraderPosition.Part part) {
        if (part.filledMicros() != 0) {
            return part.filledMicros();
        }
        List<Adjustment> byHand = adjustments(trader, part.venue());
        long size = byHand.stream().mapToLong(Adjustment::size).sum();
        long paidMicros = byHand.stream()
                .mapToLong(each -> Sizes.valueMicros(each.price(), each.size()) + each.feeMicros())
                .sum();
        boolean explained = !byHand.isEmpty() && size == part.cost().size() && paidMicros == -part.cashMicros();
        return explained ? 0 : positions.marks().recordsSinceMicros();
    }

    private List<Adjustment> adjustments(String trader, String venue) {
        return desk.adjustments().of(trader, contract.name()).stream()
                .filter(each -> each.venue().equals(venue))
                .toList();
    }

    /** With the customers who have adjustments. The other customers are too many to visit, and are judged by the contract's totals. */
    private Stream<String> traders() {
        return Stream.concat(
                positions.in(contract.name()).traders().stream(),
                desk.adjustments()
                        .in(contract.name())
                        .map(Adjustment::holder)
                        .filter(Holders::isCustomer)
                        .distinct());
    }

    private boolean othersHoldOn(String venue) {
        return positions.table.holdersOn(contract.name(), venue)
                > traders()
                        .filter(trader -> position(trader).costOn(venue).size() != 0)
                        .count();
    }

    private TraderPosition position(String trader) {
        return positions.of(trader, contract.name());
    }
}
