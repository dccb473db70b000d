package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.ListingSettings;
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

    /** Call it when the traffic starts. */
    void perhapsEdit() {
        RandomGenerator random = Streams.of(scenario.seed(), "coarser step");
        if (Hardships.Kind.CLOSES_AMONG_MIXED_STEPS.isDrawnBy(scenario.seed()) && random.nextBoolean()) {
            long spanNs = scenario.endMicros() * 1_000;
            desk.schedule(random.nextLong(spanNs / 4, spanNs), this::edit);
        }
    }

    private void edit() {
        Contract contract = new Contract(Scenario.contractName(0), "", List.of());
        for (String venue : scenario.venueNames()) {
            if (!hasOwnFee(venue, contract.name())) {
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

    /** The venue goes on filling fractions. Where a fee is rounded to a cent, an untrue step would hide what such a fill costs. */
    private boolean hasOwnFee(String venue, String symbol) {
        ListingSettings listing =
                Objects.requireNonNull(scenario.venues().get(venue)).listings().get(symbol);
        return listing != null && listing.fee() != null;
    }
}
