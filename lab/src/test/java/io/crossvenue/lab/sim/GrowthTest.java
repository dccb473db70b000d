package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.replication.ReplicationEvent;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class GrowthTest {
    /** A run fails unless every shard reaches its goal. */
    @Test
    void theFourCommandsKeepEveryPromiseAndRefuseNoOrder(@TempDir Path folder) {
        Scenario scenario =
                Runs.campaign("cluster={routers: 6, spares: 3, shards: 3}", "durationSec=22", "orders.perSec=100", """
                events=[{atSec: 1, do: placement, add: [3, 4, 5]},
                {atSec: 7, do: placement, retire: 0},
                {atSec: 10, do: placement, move: {shard: 0, from: 1, to: 5}},
                {atSec: 12, do: placement, replicas: 5}]""");

        SimResult result = Runs.run(Setup.plain(scenario, Policy.STANDARD), folder);

        assertThat(result.report().violations()).isEmpty();
        assertThat(result.report().refused()).isZero();
        assertThat(result.counts())
                .containsEntry(Growth.Happening.ROUTERS_ADDED, 1L)
                .containsKeys(
                        Growth.Happening.REPLICA_MOVED,
                        Growth.Happening.ROUTER_RETIRED,
                        Growth.Happening.REPLICAS_RAISED,
                        ReplicationEvent.REPLICA_MOVED_AWAY);
    }
}
