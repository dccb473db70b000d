package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.PastContracts;
import io.crossvenue.core.money.Sizes;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What ties a contract to the symbols that it has or had: size that is held under them, and fills that may yet be busted.
 *
 * @param sinceMicros a fill from before then no longer counts
 */
public record SymbolUse(Positions positions, RemovedSymbols removed, Desk desk, Contract contract, long sinceMicros) {
    /** Names a trader with a recent fill or correction on one of these venues. Empty if there is none. */
    public Optional<String> filledOn(Predicate<String> venues) {
        return traders()
                .flatMap(trader -> position(trader).parts().stream()
                        .filter(part -> venues.test(part.venue()) && part.filledMicros() > Math.max(0, sinceMicros))
                        .map(part -> trader + " has a fill on " + part.venue() + " that may yet be busted"))
                .findFirst();
    }

    /** Names an unpaid position or a recent fill on the venue that may not be of this symbol. Empty if there is none. */
    public Optional<String> otherThan(String symbol, String venue) {
        String last = recordedOn(venue);
        if (symbol.equals(last) || desk.ends().resolution(contract.name()).on(venue) != null) {
            return Optional.empty();
        }
        positions.requireComplete();
        return traders()
                .filter(trader -> held(trader, venue, last != null) != 0)
                .map(trader -> trader + " holds " + Sizes.text(held(trader, venue, last != null)) + " on " + venue)
                .findFirst()
                .or(() -> filledOn(venue::equals))
                .filter(use -> last != null || !symbol.equals(PastContracts.lastSymbol(desk, contract.name(), venue)));
    }

    /** The venue's last symbol. Null if it had none, or if a release up to 0.5.0 removed it. */
    public @Nullable String recordedOn(String venue) {
        return contract.on(venue) == null ? removed.of(contract.name(), venue) : contract.symbolOn(venue);
    }

    /** Size that was booked by hand on a venue that never had a symbol is waiting for its first, and does not count. */
    private long held(String trader, String venue, boolean hadSymbol) {
        TraderPosition position = position(trader);
        long size = position.costOn(venue).size();
        long byHand = desk.adjustments().of(trader, contract.name()).stream()
                .filter(each -> each.venue().equals(venue))
                .mapToLong(Adjustment::size)
                .sum();
        if (size != 0 && (hadSymbol || size != byHand)) {
            return size;
        }
        return position.carriedOn().contains(venue) ? position.carried() : 0;
    }

    private Stream<String> traders() {
        return positions.in(contract.name()).traders().stream();
    }

    private TraderPosition position(String trader) {
        return positions.of(trader, contract.name());
    }
}
