package io.crossvenue.lab.traffic;

import io.crossvenue.core.order.Side;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.market.FairPrices;
import java.util.ArrayDeque;
import java.util.Deque;

/** The prices from which traders set their limits, as time goes forward. */
final class ReferencePrices {
    private static final int CENT = 100;
    private static final int LIMIT_LEAST = CENT;
    private static final int LIMIT_MOST = 99 * CENT;

    private final Scenario scenario;
    private final FairPrices fair;
    private final Deque<ScenarioEvent.AtVenues> jumps = new ArrayDeque<>();
    private final int referenceGap;

    ReferencePrices(Scenario scenario) {
        this.scenario = scenario;
        fair = new FairPrices(
                scenario.seed(), scenario.allContracts(), scenario.venues().size(), scenario.market());
        referenceGap = scenario.market().spread().movePointRight(4).intValue() / 2 + CENT;
        for (ScenarioEvent event : scenario.events()) {
            if (event instanceof ScenarioEvent.AtVenues at && at.event() instanceof VenueEvent.Jump) {
                jumps.add(at);
            }
        }
    }

    void advanceTo(long sinceStartMicros) {
        while (!jumps.isEmpty() && scenario.sinceStartMicros(jumps.getFirst().atSec()) <= sinceStartMicros) {
            fair.jump((VenueEvent.Jump) jumps.removeFirst().event());
        }
        fair.advanceTo(sinceStartMicros);
    }

    /** The reach is in dollars. */
    int limit(int contract, Side side, double reach) {
        long limit = fair.price(contract) + side.cost(referenceGap + Math.round(reach * 10_000));
        return (int) Math.max(LIMIT_LEAST, Math.min(LIMIT_MOST, limit));
    }
}
