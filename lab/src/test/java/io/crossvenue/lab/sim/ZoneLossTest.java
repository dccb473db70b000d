package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ZoneLossTest {
    /** The simulator knows when each shard had a majority, so its audit allows an order only seconds after that. */
    @Test
    void ordersEndOnceAMajorityIsBackThoughEachZoneWentBeforeTheLastHadReturned(@TempDir Path folder) {
        Scenario overlapping = Runs.campaign(
                "durationSec=20", "cluster={routers: 9, replicas: 3, shards: 3, zones: 3, zoneDelayMs: 1}", """
                events=[{atSec: 1, do: kill, target: zone-0, reboot: true, forSec: 4},
                        {atSec: 4, do: kill, target: zone-1, reboot: true, forSec: 5},
                        {atSec: 8, do: kill, target: zone-2, reboot: true, forSec: 6}]""");

        SimResult verdict = Runs.run(Setup.plain(overlapping, Policy.STANDARD), folder);

        assertThat(verdict.report().longestAckGapMs())
                .as("no shard had a majority")
                .isGreaterThan(9_000);
        assertThat(verdict.report().violations()).isEmpty();
    }
}
