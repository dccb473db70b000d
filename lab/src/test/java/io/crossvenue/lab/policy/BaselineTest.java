package io.crossvenue.lab.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.sim.Runs;
import io.crossvenue.lab.sim.Setup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaselineTest {
    private final Scenario scenario = Runs.campaign(
            "orders.perSec=100",
            "faults.lateOrder=0.05",
            "market={movesPerSec: 20, rivalTakesPerSec: 200}",
            "events=[{atSec: 3, do: burst, contract: C0, orders: 100, withinMs: 100, side: buy}]");

    @TempDir
    Path folder;

    private Report run(String policy) {
        return Runs.run(Setup.plain(scenario, Baseline.named(policy)), folder).report();
    }

    @ParameterizedTest
    @CsvSource({"retry, duplicate-child", "retry, overfill", "guess, overfill", "eager, overfill"})
    void theAuditCatchesAnUnsafePolicyFromTheRecordsAlone(String policy, String broken) {
        run(policy);

        assertThat(Audit.of(folder).violations()).map(Report.Violation::kind).contains(broken);
    }

    @Test
    void theSafeOnesKeepEveryPromiseAndEachPaysItsPrice() {
        Report standard = run("standard");
        Report wait = run("wait");
        Report noClaims = run("no-claims");
        Report oneVenue = run("one-venue");

        assertThat(List.of(standard, wait, noClaims, oneVenue))
                .flatMap(Report::violations)
                .isEmpty();
        assertThat(wait.timeToDone().p99())
                .isGreaterThan(5 * standard.timeToDone().p99());
        assertThat(noClaims.missShare()).isGreaterThan(standard.missShare());
        assertThat(oneVenue.surplusCents()).isLessThan(standard.surplusCents());
    }

    @Test
    void anUnknownNameListsTheChoices() {
        assertThatThrownBy(() -> Baseline.named("fast"))
                .hasMessageContaining("'fast'")
                .hasMessageContaining("no-claims");
    }
}
