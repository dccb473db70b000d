package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Something is triggered, sliced or refilled every few milliseconds, so each fault finds a release on its way to the log. */
@Tag("slow")
class WorkedOrdersTest {
    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "isolate"})
    void aLeaderThatIsLostReleasesNothingTwiceAndNothingEarly(String fault, @TempDir Path folder) {
        String event = "{atSec: %s, do: " + fault + ", target: leader, forSec: 1}";
        Scenario scenario = Runs.campaign(
                "durationSec=12",
                "orders.perSec=120",
                "orders.iocShare=0.2",
                "orders.gtdLifeMs=[2000, 6000]",
                "orders.icebergShare=0.5",
                "orders.slicedShare=0.5",
                "orders.stopShare=0.5",
                "events=[" + event.formatted(3) + ", " + event.formatted(6) + ", " + event.formatted(9) + "]");

        SimResult result = Runs.run(Setup.plain(scenario, Policy.STANDARD), folder);

        assertThat(result.report().violations()).isEmpty();
        assertThat(result.counts())
                .containsKeys(
                        TraderHabits.Whim.ICEBERG_REFILLED,
                        TraderHabits.Whim.LATER_SLICE_RELEASED,
                        TraderHabits.Whim.STOP_TRIGGERED_LATER);
    }
}
