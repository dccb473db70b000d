package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A trader's part of a contract on one venue, before any payout. A statement works back from it.
 *
 * @param venue empty for carried size
 * @param costed whether the whole position's cost is known
 */
public record VenueStake(
        String contract,
        String venue,
        long size,
        long cashMicros,
        boolean costed,
        long markMicros,
        @Nullable Payout payout,
        List<Adjustment> adjustments) {
    public static List<VenueStake> of(
            String trader, String contract, TraderPosition position, Desk desk, long markMicros) {
        Resolution results = desk.ends().resolution(contract);
        List<Adjustment> booked = desk.adjustments().of(trader, contract);
        List<Adjustment> placings = booked.stream().filter(Adjustment::carried).toList();
        List<VenueStake> stakes = new ArrayList<>();
        for (TraderPosition.Part part : position.parts()) {
            stakes.add(new VenueStake(
                    contract,
                    part.venue(),
                    part.cost().size(),
                    part.cashMicros(),
                    position.carried() == 0,
                    markMicros,
                    results.on(part.venue()),
                    booked.stream()
                            .filter(each -> each.venue().equals(part.venue()))
                            .toList()));
        }
        if (position.carried() != 0 || !placings.isEmpty()) {
            Payout agreed = results.agreedPrice().isEmpty()
                    ? null
                    : results.on(results.words().get(0).venue());
            stakes.add(new VenueStake(contract, "", position.carried(), 0, false, markMicros, agreed, placings));
        }
        return stakes;
    }
}
