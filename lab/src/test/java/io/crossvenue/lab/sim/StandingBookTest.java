package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.ScenarioFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class StandingBookTest {
    private static final String STANDING = "standing={orders: 300, skew: 1, reach: ['-0.2', '-0.1'], lifeSec: 10}";

    @TempDir
    Path folder;

    @Test
    void standingOrdersRestBeforeTheWarmUpAndAreReplacedUntilTheTimeIsOver() throws IOException {
        Report report = run(STANDING, "warmupSec=1", "durationSec=4", "events=[{atSec: 1, do: kill, target: leader}]");

        JsonNode run = lines("run").get(0);
        long start = run.get("timedFrom").asLong() - 1_000_000;
        List<JsonNode> standing = lines("submit").stream()
                .filter(line -> line.get("timeInForce").asText().equals("gtc"))
                .toList();
        assertThat(report.violations()).isEmpty();
        assertThat(report.counts().get("final")).isEqualTo(report.counts().get("acknowledged"));
        assertThat(standing).noneMatch(line -> line.get("timed").asBoolean());
        assertThat(lines("ack"))
                .filteredOn(line -> line.get("t").asLong() <= start)
                .hasSize(300);
        assertThat(standing).filteredOn(line -> line.get("t").asLong() > start).hasSizeBetween(110, 190);
        assertThat(lines("cancel"))
                .filteredOn(line -> line.get("t").equals(run.get("timedUntil")))
                .hasSizeBetween(200, 300);
    }

    @Test
    void aBookOfMoreThanOneSliceSurvivesFailoversAndAJump() {
        Report report = run(
                STANDING,
                "standing.orders=6000",
                "standing.lifeSec=60",
                "durationSec=4",
                "events=[{atSec: 1, do: kill, target: leader, forSec: 1}, {atSec: 2.5, do: jump, contracts: 2, by: '0.15'},"
                        + " {atSec: 3, do: pause, target: leader, forSec: 0.5}]");

        assertThat(report.violations()).isEmpty();
        assertThat(report.counts().get("final"))
                .isGreaterThan(6_000)
                .isEqualTo(report.counts().get("acknowledged"));
    }

    /** The venue reports nothing and its feed is frozen while a jump fills some of the children that rest there. */
    @ParameterizedTest
    @CsvSource({"fix, 15000", "kalshi, 4000"})
    void aFillWhoseReportIsLostIsFoundWithinThreeSecondsInALargeBook(String protocol, int children) throws IOException {
        Report report = run(
                STANDING,
                "standing.orders=" + children,
                "standing.lifeSec=3000",
                "orders.perSec=1",
                "durationSec=14",
                "venues={birch: null, cedar: null, dogwood: null, elm: null, fir: null}",
                "venues.alder.protocol=" + protocol,
                "events=[{atSec: 3, do: feedFreeze, venue: alder, forSec: 10}, {atSec: 3, do: faults, venue: alder, set: {lostReport: 1}, forSec: 2},"
                        + " {atSec: 4, do: jump, contracts: 2, by: '0.12'}]");

        Map<String, Long> toldAt = new HashMap<>();
        lines("report").stream()
                .filter(line -> line.get("status").asText().equals("filled"))
                .forEach(line -> toldAt.putIfAbsent(
                        line.get("orderId").asText(), line.get("t").asLong()));
        Map<String, Long> lastFillAt = new HashMap<>();
        lines("venues/alder.jsonl", "fill")
                .forEach(fill -> lastFillAt.put(
                        OrderIds.parentOf(fill.get("id").asText()),
                        fill.get("t").asLong()));
        assertThat(toldAt)
                .hasSizeGreaterThan(50)
                .allSatisfy((order, at) ->
                        assertThat(at - lastFillAt.get(order)).as(order).isLessThan(3_000_000));
        assertThat(report.violations()).isEmpty();
    }

    @Test
    void theTimeForEndingGrowsByWhatTheCancelsTakeAtTheVenuesLimits() {
        var scenario = ScenarioFile.parse("{}", "test", List.of(STANDING, "standing.orders=90000"));

        assertThat(scenario.cancelAllMicros()).isEqualTo(5_000_000);
    }

    @Test
    void limitsRefuseExactlyTheOrdersThatBreakThem() throws IOException {
        Report report = run("limits={orderSize: 300}");

        assertThat(report.violations()).isEmpty();
        assertThat(report.refused())
                .isPositive()
                .isEqualTo(lines("submit").stream()
                        .filter(line -> line.get("size").asLong() > 300)
                        .count());
    }

    @Test
    void readersReadAtTheirRates() throws IOException {
        Report report = run("readers={listsPerSec: 20, booksPerSec: 100}", "warmupSec=0", "durationSec=5");

        assertThat(lines("read"))
                .filteredOn(line -> line.get("what").asText().equals("list"))
                .hasSizeBetween(70, 130);
        assertThat(lines("read"))
                .filteredOn(line -> line.get("what").asText().equals("book"))
                .hasSizeBetween(430, 570);
        assertThat(report.counts()).containsEntry("readsFailed", 0L);
        assertThat(Objects.requireNonNull(report.timeToRead().get("book")).p50())
                .isPositive();
    }

    @Test
    void aMistakeNamesItsKey() {
        assertThatThrownBy(() -> Runs.campaign(STANDING, "standing.lifeSec=0"))
                .hasMessageContaining("standing.lifeSec");
        assertThatThrownBy(() -> Runs.campaign("limits={position: -1}"))
                .hasMessageContaining("limits are wrong: position must be a number above 0");
        assertThatThrownBy(() -> Runs.campaign("readers={lists: 1}")).hasMessageContaining("unknown key readers.lists");
    }

    private Report run(String... sets) {
        return Runs.run(Setup.plain(Runs.campaign(sets), Policy.STANDARD), folder)
                .report();
    }

    private List<JsonNode> lines(String event) throws IOException {
        return lines(Audit.CLIENT_RECORD, event);
    }

    private List<JsonNode> lines(String file, String event) throws IOException {
        return new ObjectMapper()
                        .readerFor(JsonNode.class)
                        .<JsonNode>readValues(folder.resolve(file).toFile())
                        .readAll()
                        .stream()
                        .filter(line -> line.get("event").asText().equals(event))
                        .toList();
    }
}
