package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.SortedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * A trader's part of a contract on one venue, before any payout. A statement works back from it.
 *
 * @param venue empty for carried size
 * @param carriedOn see {@link TraderPosition}
 * @param records of those adjustments that have one
 */
public record VenueStake(
        String contract,
        String venue,
        Cost cost,
        List<String> carriedOn,
        Resolution results,
        List<Adjustment> adjustments,
        List<BookedAdjustment> records) {
    static List<VenueStake> of(
            String trader, String contract, TraderPosition position, Desk desk, SortedRows<BookedAdjustment> records) {
        Resolution results = desk.ends().lastResults(contract);
        List<Adjustment> booked = desk.adjustments().of(trader, contract);
        List<Adjustment> placings = booked.stream().filter(Adjustment::carried).toList();
        List<VenueStake> stakes = new ArrayList<>();
        for (TraderPosition.Part part : position.parts()) {
            List<Adjustment> own = booked.stream()
                    .filter(each -> each.venue().equals(part.venue()))
                    .toList();
            stakes.add(new VenueStake(
                    contract,
                    part.venue(),
                    part.cost(),
                    List.of(),
                    results,
                    own,
                    own.stream()
                            .flatMap(each -> Stream.ofNullable(records.get(each.id())))
                            .toList()));
        }
        if (position.carried() != 0 || !position.carriedOn().isEmpty() || !placings.isEmpty()) {
            stakes.add(new VenueStake(
                    contract, "", new Cost(position.carried(), 0), position.carriedOn(), results, placings, List.of()));
        }
        return stakes;
    }

    VenueStake costing(Cost other) {
        return new VenueStake(contract, venue, other, carriedOn, results, adjustments, records);
    }

    /** What YES pays for carried size: nothing until every venue that may hold it has a result, and all agree. */
    static OptionalInt carriedPayout(Resolution results, List<String> carriedOn) {
        return carriedOn.equals(TraderPosition.UNLISTED)
                        || carriedOn.stream().allMatch(venue -> results.on(venue) != null)
                ? results.agreedPrice()
                : OptionalInt.empty();
    }

    /** What YES paid, by the results of that time. */
    OptionalInt payoutBefore(long micros) {
        Resolution then = results.before(micros);
        if (venue.isEmpty()) {
            return carriedPayout(then, carriedOn);
        }
        Payout payout = then.on(venue);
        return payout == null ? OptionalInt.empty() : OptionalInt.of(payout.price());
    }
}
