package io.crossvenue.venue.book;

import io.crossvenue.venue.config.Fee;
import io.crossvenue.venue.config.ListingSettings;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venuefix.feed.ListedTerms;
import io.crossvenue.venuefix.orders.Quantities;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The tick, the least size and the fee of each contract. Most have the venue's own. */
public final class Listings {
    private final Terms usual;
    private final Map<Integer, Terms> own = new HashMap<>();

    /** One contract's terms. The fee is null if it is the venue's schedule, whatever that is at the time. */
    public record Terms(int tick, long minSize, @Nullable Fee fee) {

        public boolean validPrice(int price) {
            return Books.inRange(price) && price % tick == 0;
        }

        public void requireValid(int price) {
            if (!validPrice(price)) {
                throw new IllegalArgumentException("price "
                        + BigDecimal.valueOf(price, 4).stripTrailingZeros() + " is not a multiple of the tick, "
                        + BigDecimal.valueOf(tick, 4).stripTrailingZeros());
            }
        }

        public long chargeMicros(Fee usualFee, int price, long size, boolean asMaker, boolean buy) {
            return Objects.requireNonNullElse(fee, usualFee).chargeMicros(price, size, asMaker, buy);
        }

        public ListedTerms published() {
            return new ListedTerms(
                    tick,
                    minSize,
                    fee == null
                            ? null
                            : new ListedTerms.Fee(
                                    rates(fee.taker()),
                                    rates(fee.maker()),
                                    micros(fee.roundTo()),
                                    fee.rounding().mode()));
        }
    }

    Listings(VenueSettings venue) {
        usual = new Terms(tenThousandths(venue.tick()), venue.step(), null);
    }

    /** A contract of -1 has the venue's terms. */
    public Terms of(int contract) {
        return own.isEmpty() ? usual : own.getOrDefault(contract, usual);
    }

    /** The market quotes on this tick. */
    public int usualTick() {
        return usual.tick;
    }

    public Terms change(int contract, ListingSettings change, boolean marketQuotes) {
        Terms old = of(contract);
        Terms changed = new Terms(
                change.tick() == null ? old.tick : tenThousandths(change.tick()),
                change.minSize() == null ? old.minSize : change.minSize() * Quantities.ONE,
                change.fee() == null ? old.fee : change.fee());
        if (marketQuotes && usual.tick % changed.tick != 0) {
            throw new IllegalArgumentException(
                    "the market quotes on the venue's tick, so a listing's tick must divide it");
        }
        own.put(contract, changed);
        return changed;
    }

    private static ListedTerms.Rates rates(Fee.Terms terms) {
        return new ListedTerms.Rates(micros(terms.quadratic()), micros(terms.notional()), micros(terms.flat()));
    }

    /** Rounded up, so that the published fee is never under the one charged. */
    private static int micros(BigDecimal dollars) {
        return dollars.movePointRight(6).setScale(0, RoundingMode.CEILING).intValueExact();
    }

    private static int tenThousandths(BigDecimal dollars) {
        return dollars.movePointRight(4).intValueExact();
    }
}
