package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.virtual.World;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** In half of the seeds that close among mixed steps, an operator makes the busiest contract's listings whole while traders hold fractions there. */
record CoarserStep(World world, Loop desk, SimCluster cluster, Scenario scenario) {
    enum Happening {
        STEP_MADE_WHOLE
    }

    /** The venues go on filling fractions, so only a fee that is never rounded leaves every limit within a router's power. */
    static final String EXACT_FEE = "{taker: {flat: '0.01'}, maker: {flat: '0.005'}, roundTo: '0.000001'}";

    static boolean isDrawnBy(long seed) {
        return Hardships.Kind.CLOSES_AMONG_MIXED_STEPS.isDrawnBy(seed)
                && Streams.of(seed, "coarser step").nextBoolean();
    }

    /** Call it when the traffic starts. */
    void perhapsEdit() {
        if (isDrawnBy(scenario.seed())) {
            RandomGenerator random = Streams.of(scenario.seed(), "time of the coarser step");
            long spanNs = scenario.endMicros() * 1_000;
            desk.schedule(random.nextLong(spanNs / 4, spanNs), this::edit);
        }
    }

    private void edit() {
        Contract contract = new Contract(Scenario.contractName(0), "", List.of());
        for (String venue : scenario.venueNames()) {
            if (Objects.requireNonNull(scenario.venues().get(venue)).protocol() != VenueSettings.Protocol.KALSHI) {
                contract = contract.withTerms(venue, ListingTerms.NONE.withSizeStep(Sizes.ONE));
            }
        }
        DeskChange change = new DeskChange.PutContracts(List.of(contract));
        Channel.callOnce(
                desk,
                cluster.leader(0),
                front -> front.change(SimCluster.OPERATOR, change),
                saved -> world.count(Happening.STEP_MADE_WHOLE),
                why -> {});
    }
}
