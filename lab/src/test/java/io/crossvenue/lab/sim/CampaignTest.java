package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CampaignTest {
    /** An operator would settle a child that a fault of ours has left stuck, so seeds with one come on top of these. */
    private static final int SEEDS_WITHOUT_OPERATOR = 300;

    /** Branches that these seeds cannot or need not reach. docs/simulator.md says why. */
    private static final List<String> RARER = List.of(
            "ArchiveEvent.COPY_INTERRUPTED",
            "ArchiveEvent.LOSS_ACCEPTED",
            "ReplicationEvent.LOG_BACKED_UP",
            "ReplicationEvent.OLD_GENERATION_REFUSED",
            "ReplicationEvent.SEAT_TAKEN_BACK",
            "ReplicationEvent.SUPERSEDED",
            "ReplicationEvent.TOO_MANY_DISKS_LOST",
            "ReplicationEvent.WITNESS_AHEAD_OF_ALL",
            "RoutingEvent.SUCCESSORS_CHILD_HEARD_OF",
            "VenueBranch.RATE_LIMITED",
            "RoutingEvent.RATE_LIMITED",
            "VenueBranch.SELF_TRADE");

    @Test
    void everyPromiseHoldsUnderEverySeedsFaults(@TempDir Path folder) throws InterruptedException {
        List<String> failures = new ArrayList<>();
        Campaign campaign = new Campaign(Runs.campaign(), Policy.STANDARD, (seed, verdict) -> {
            if (!verdict.clean()) {
                failures.add("./crossvenue sim scenarios/campaign.yaml --seeds " + seed + ".." + seed + ": "
                        + verdict.report().violations());
            }
        });

        long lastSeed = LongStream.iterate(1, seed -> seed + 1)
                .filter(seed -> !HastyOperator.attends(seed))
                .skip(SEEDS_WITHOUT_OPERATOR - 1)
                .findFirst()
                .orElseThrow();
        Coverage coverage =
                campaign.run(1, lastSeed, Math.min(8, Runtime.getRuntime().availableProcessors()), folder);

        assertThat(failures).isEmpty();
        assertThat(coverage.neverReached()).isSubsetOf(RARER);
    }
}
