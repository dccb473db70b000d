package io.crossvenue.lab.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.lab.sim.Runs;
import io.crossvenue.lab.sim.Setup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class BaselineTest {
    private static final Pattern PARENT_ID = Pattern.compile("\"id\":\"(\\w+)-");

    private static final String DEARER = "price-passed-over";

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
    void waitingAndIgnoringClaimsAreSafeAndEachHasItsPrice() {
        Report standard = run("standard");
        Report wait = run("wait");
        Report noClaims = run("no-claims");

        assertThat(List.of(standard, noClaims)).flatMap(Report::violations).isEmpty();
        assertThat(wait.violations()).map(Report.Violation::kind).containsExactly("late-final");
        assertThat(wait.timeToDone().p99())
                .isGreaterThan(5 * standard.timeToDone().p99());
        assertThat(noClaims.missShare()).isGreaterThan(standard.missShare());
    }

    @Test
    void oneVenueNeverSplitsAParentAndBreaksOnlyThePromiseOfTheBestPrice() throws IOException {
        run("standard");
        assertThat(mostVenuesOfAParent()).isGreaterThan(1);

        assertThat(run("one-venue").violations()).map(Report.Violation::kind).containsExactly(DEARER);
        assertThat(mostVenuesOfAParent()).isOne();
    }

    /**
     * One run has a few hundred orders, and its market drifts with what the router does, so a seed's ratio scatters by
     * 0.08 around 1.075. With this many seeds the bound is three standard errors away.
     */
    @Test
    void splittingSavesClearlyMoreThanTheBestSingleVenue() {
        assertThat(meanSurplus("standard")).isGreaterThan(1.05 * meanSurplus("one-venue"));
    }

    private double meanSurplus(String policy) {
        List<Report> reports = IntStream.rangeClosed(1, 96)
                .parallel()
                .mapToObj(seed -> Runs.run(
                                Setup.plain(
                                        ScenarioFile.of(scenario.source(), List.of("seed=" + seed)),
                                        Baseline.named(policy)),
                                folder.resolve("seed" + seed))
                        .report())
                .toList();

        assertThat(reports)
                .flatMap(Report::violations)
                .allMatch(broken -> policy.equals("one-venue") && broken.kind().equals(DEARER));
        return reports.stream().mapToDouble(Report::surplusCents).average().orElseThrow();
    }

    private int mostVenuesOfAParent() throws IOException {
        Map<String, Integer> venues = new HashMap<>();
        for (String venue : scenario.venueNames()) {
            String record = Files.readString(folder.resolve(Audit.VENUE_RECORDS).resolve(venue + ".jsonl"));
            PARENT_ID
                    .matcher(record)
                    .results()
                    .map(id -> id.group(1))
                    .distinct()
                    .forEach(parent -> venues.merge(parent, 1, Integer::sum));
        }
        return Collections.max(venues.values());
    }

    @Test
    void anUnknownNameListsTheChoices() {
        assertThatThrownBy(() -> Baseline.named("fast"))
                .hasMessageContaining("'fast'")
                .hasMessageContaining("no-claims");
    }
}
