package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Ranges of seeds, for the tests that play them. */
final class Campaigns {
    private static final int THREADS_MAX = 12;

    private Campaigns() {}

    /** These make fewer orders trade, or keep a shard down through the other faults, so their seeds come on top too. */
    static boolean drawsASpecialCase(long seed) {
        return SickDisks.isDrawnBy(seed)
                || ClockStalls.isDrawnBy(seed)
                || Stream.of(
                                Hardships.Kind.CLOSES_AMONG_MIXED_STEPS,
                                Hardships.Kind.MANY_CHILDREN,
                                Hardships.Kind.ICEBERGS,
                                Hardships.Kind.SLICES,
                                Hardships.Kind.STOPS,
                                Hardships.Kind.LOSS_LIMIT,
                                Hardships.Kind.WORKED_ORDERS_AMONG_BUSTS,
                                Hardships.Kind.CHILDREN_LEFT_TO_AN_OPERATOR,
                                Hardships.Kind.LITTLE_CASH_AND_LOST_ACKS)
                        .anyMatch(kind -> kind.isDrawnBy(seed));
    }

    /** Where a range of seeds must end in order to have so many that count. */
    static long lastSeed(long firstSeed, int wanted, LongPredicate counts) {
        return LongStream.iterate(firstSeed, seed -> seed + 1)
                .filter(counts)
                .skip(wanted - 1L)
                .findFirst()
                .orElseThrow();
    }

    /** Plays these seeds and fails unless every promise holds. Each of {@code sets} changes a key of the scenario. */
    static Coverage passes(Path folder, long firstSeed, long lastSeed, String... sets) throws InterruptedException {
        String options = Arrays.stream(sets).map(set -> " --set " + set).collect(Collectors.joining());
        List<String> failures = new ArrayList<>();
        Campaign campaign = new Campaign(Runs.campaign(sets), Policy.STANDARD, (seed, verdict) -> {
            if (!verdict.clean()) {
                failures.add("./crossvenue sim scenarios/campaign.yaml --seeds " + seed + ".." + seed + options + ": "
                        + verdict.report().violations());
            }
        });
        Coverage coverage = campaign.run(
                firstSeed, lastSeed, Math.min(THREADS_MAX, Runtime.getRuntime().availableProcessors()), folder);

        assertThat(failures).isEmpty();
        return coverage;
    }
}
