package io.crossvenue.core.money;

import static io.crossvenue.core.money.FeeRates.FINE_PER_MICRO;

import io.crossvenue.core.Refusal;

/** What a venue charges for a fill. Prices here are the venue's own. */
public record FeeSchedule(FeeRates taker, FeeRates maker, long roundToMicros, Rounding rounding) {
    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public FeeSchedule checked() {
        Refusal.require(roundToMicros >= 1 && roundToMicros <= 1_000_000, "roundTo must be from 0.000001 to 1");
        taker.checked();
        maker.checked();
        return this;
    }

    /** The exact fee of one fill. */
    public long feeMicros(FeeRates rates, int price, long size) {
        long each = rates.perContract(price);
        // Whole millionths and the rest are multiplied apart, so that the largest order cannot overflow.
        long fine = Math.floorMod(each, FINE_PER_MICRO) * size;
        long micros = Math.floorDiv(each, FINE_PER_MICRO) * size + fine / FINE_PER_MICRO;
        long rest = Math.floorMod(micros, roundToMicros) * FINE_PER_MICRO + fine % FINE_PER_MICRO;
        return rounding.apply(Math.floorDiv(micros, roundToMicros), rest, roundToMicros * FINE_PER_MICRO)
                * roundToMicros;
    }

    /** The fee for each contract of a large fill, to the nearest millionth. It ranks venues, and admits none. */
    public long expectedMicros(FeeRates rates, int price) {
        return Math.floorDiv(rates.perContract(price) + FINE_PER_MICRO / 2, FINE_PER_MICRO);
    }

    /** No fill at any price costs more than this for each contract. */
    public long worstMicros(FeeRates rates) {
        return Math.floorDiv(rates.perContractMax(), FINE_PER_MICRO) + 1 + roundToMicros;
    }

    /**
     * The largest size, up to {@code wanted}, such that no fill of that size or less at this price pays more than
     * {@code marginMicros} for each contract.
     */
    public long sizeWithin(FeeRates rates, int price, long marginMicros, long wanted) {
        long room = marginMicros * FINE_PER_MICRO - rates.perContract(price);
        // Rounding adds less than one step to a fill, and from this size on the room alone covers that.
        long toCheck = room > 0 ? Math.min(wanted, roundToMicros * FINE_PER_MICRO / room) : wanted;
        for (long size = 1; size <= toCheck; size++) {
            long allowed = marginMicros * size;
            if (feeMicros(rates, price, size) > allowed) {
                return size - 1;
            }
            // From an even number of rounding steps the pattern repeats, with at least as much room as before.
            if (room >= 0 && allowed % (2 * roundToMicros) == 0) {
                break;
            }
        }
        return wanted;
    }
}
