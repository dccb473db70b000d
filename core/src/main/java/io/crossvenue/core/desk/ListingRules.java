package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Sizes;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a child on one listing must obey now: the venue's terms in the desk, under the listing's own.
 *
 * @param grid which of the prices on the tick a child may have
 * @param sizeStep a child's size must be a multiple of this, and so is each of its fills
 * @param expectedFee the schedule that ranks the venue
 * @param possibleFees every schedule under which a child that is open now could fill
 * @param takingFees those of them that could apply to a child that never rests
 */
public record ListingRules(
        int tick,
        PriceGrid grid,
        long sizeStep,
        long minRestingSize,
        long minTakingSize,
        FeeSchedule expectedFee,
        List<FeeSchedule> possibleFees,
        List<FeeSchedule> takingFees) {

    /** What an operator has set for the listing replaces what the desk has for its venue. */
    public static ListingRules of(VenueTerms venue, ListingTerms set, long wallMicros) {
        return new ListingRules(
                set.tick() != 0 ? set.tick() : venue.tick(),
                PriceGrid.UNIFORM,
                set.sizeStepAt(venue),
                Math.max(set.minSize(), set.sizeStepAt(venue)),
                0,
                set.feeAt(venue, wallMicros),
                over(set.feeParts(), venue.possibleFees(wallMicros)),
                over(set.feeParts(), venue.takingFees(wallMicros)));
    }

    private static List<FeeSchedule> over(FeeParts parts, List<FeeSchedule> fees) {
        return parts.equals(FeeParts.NONE)
                ? fees
                : fees.stream().map(parts::over).distinct().toList();
    }

    /** A venue's word sets the tick. Its fee is the one to expect, but a child must meet the desk's fee and least size too. */
    public ListingRules under(ListingTerms published, PriceGrid bands) {
        FeeSchedule fee = published.fee();
        return new ListingRules(
                !bands.uniform() ? bands.tick() : published.tick() != 0 ? published.tick() : tick,
                bands,
                sizeStep,
                Math.max(minRestingSize, published.minSize()),
                minTakingSize,
                fee == null ? expectedFee : fee,
                fee == null ? possibleFees : plus(possibleFees, fee),
                fee == null ? takingFees : plus(takingFees, fee));
    }

    /** The most of this size that the listing can trade. */
    public long tradable(long size) {
        return Sizes.roundDown(size, sizeStep);
    }

    public ListingRules withTick(int newTick) {
        return newTick == tick
                ? this
                : new ListingRules(
                        newTick, grid, sizeStep, minRestingSize, minTakingSize, expectedFee, possibleFees, takingFees);
    }

    /** With takers held to every announced fee, as they were up to 0.3.0. */
    public ListingRules withAllFeesForTakers() {
        return new ListingRules(
                tick, grid, sizeStep, minRestingSize, minTakingSize, expectedFee, possibleFees, possibleFees);
    }

    public ListingRules withSizesAtLeast(long resting, long taking) {
        return new ListingRules(
                tick,
                grid,
                sizeStep,
                Math.max(minRestingSize, resting),
                Math.max(minTakingSize, taking),
                expectedFee,
                possibleFees,
                takingFees);
    }

    /** Whether a taker may get a rebate, so that a price past its limit may be within it after fees. */
    public boolean paysTakers() {
        for (int i = 0; i < possibleFees.size(); i++) {
            FeeRates rates = possibleFees.get(i).taker();
            if (rates.quadratic() < 0 || rates.notional() < 0 || rates.flat() < 0) {
                return true;
            }
        }
        return false;
    }

    private static List<FeeSchedule> plus(List<FeeSchedule> fees, FeeSchedule fee) {
        return Stream.concat(fees.stream(), Stream.of(fee)).toList();
    }
}
