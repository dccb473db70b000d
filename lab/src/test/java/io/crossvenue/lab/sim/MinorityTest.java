package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.Packaged;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class MinorityTest {
    /** The scenario's own routers and events, with a small desk. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void twoOfFiveRoutersInTroubleStopTradingForLessThanASecond(long seed, @TempDir Path folder) {
        Scenario scenario = ScenarioFile.parse(
                Packaged.text("scenarios/minority.yaml"),
                "minority",
                List.of(
                        "seed=" + seed,
                        "warmupSec=1",
                        "traders=10",
                        "contracts=6",
                        "market={updatesPerSec: 300, movesPerSec: 2, rivalTakesPerSec: 5}",
                        "orders={perSec: 30, size: {median: 100, p99: 1000}}"));

        Report report = Runs.run(Setup.plain(scenario, Policy.STANDARD), folder).report();

        assertThat(report.violations()).isEmpty();
        assertThat(report.refused()).isZero();
        assertThat(report.longestAckGapMs()).isLessThan(1_000);
        assertThat(report.longestRouteGapMs()).isLessThan(1_000);
    }
}
