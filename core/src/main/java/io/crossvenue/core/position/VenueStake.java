package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * A trader's part of a contract on one venue, before any payout. A statement works back from it.
 *
 * @param venue empty for carried size
 * @param costed whether the whole position's cost is known
 */
public record VenueStake(
        String contract,
        String venue,
        Cost cost,
        long cashMicros,
        boolean costed,
        Resolution results,
        List<Adjustment> adjustments) {
    public static List<VenueStake> of(String trader, String contract, TraderPosition position, Desk desk) {
        Resolution results = desk.ends().lastResults(contract);
        List<Adjustment> booked = desk.adjustments().of(trader, contract);
        List<Adjustment> placings = booked.stream().filter(Adjustment::carried).toList();
        List<VenueStake> stakes = new ArrayList<>();
        for (TraderPosition.Part part : position.parts()) {
            stakes.add(new VenueStake(
                    contract,
                    part.venue(),
                    part.cost(),
                    part.cashMicros(),
                    position.carried() == 0,
                    results,
                    booked.stream()
                            .filter(each -> each.venue().equals(part.venue()))
                            .toList()));
        }
        if (position.carried() != 0 || !placings.isEmpty()) {
            stakes.add(
                    new VenueStake(contract, "", new Cost(position.carried(), 0, 0, 0), 0, false, results, placings));
        }
        return stakes;
    }

    /** What YES paid, by the results of that time. Carried size is paid only where all venues agree. */
    OptionalInt payoutBefore(long micros) {
        Resolution then = results.before(micros);
        if (venue.isEmpty()) {
            return then.agreedPrice();
        }
        Payout payout = then.on(venue);
        return payout == null ? OptionalInt.empty() : OptionalInt.of(payout.price());
    }
}
