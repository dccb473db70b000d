package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.policy.Policy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Simulated runs in which alder and cedar speak Kalshi's protocol to the real adapter. */
@Tag("slow")
class KalshiRunTest {
    @TempDir
    Path folder;

    @Test
    void everyPromiseHoldsThroughTheVenuesEventsAndAFailoverOnTwoShards() throws IOException {
        Report report = run("cluster.shards=2", "durationSec=12", """
        events=[{atSec: 1, do: kill, target: leader, forSec: 1}, {atSec: 3, do: venueCut, venue: alder, forSec: 1},
        {atSec: 4, do: feedGap, venue: cedar}, {atSec: 5, do: venueStall, venue: cedar, forSec: 1},
        {atSec: 6, do: resend, venue: all}, {atSec: 7, do: venueHalt, venue: alder, forSec: 1},
        {atSec: 8, do: feedFreeze, venue: cedar, forSec: 1.5}, {atSec: 10, do: close, contract: C1}]""");

        assertThat(report.violations()).isEmpty();
        assertThat(ofAlder("fill")).anyMatch(fill -> !fill.get("size").isIntegralNumber());
        assertThat(ofAlder("order"))
                .map(order -> order.get("session").asText())
                .containsOnly("CROSSVENUE-0", "CROSSVENUE-1");
    }

    @Test
    void aChildThatIsHeldUpForSecondsIsShutOut() throws IOException {
        String spell = "{atSec: %d, do: faults, venue: alder, set: {lateOrder: 1, lateMs: [3000, 3000]}, forSec: 0.5}";
        run("events=[" + spell.formatted(2) + ", " + spell.formatted(5) + "]");
        Map<String, Long> readAt = ofAlder("order").stream()
                .collect(Collectors.toMap(
                        order -> order.get("id").asText(),
                        order -> order.get("t").asLong()));

        assertThat(ofAlder("answered"))
                .filteredOn(first -> first.get("t").asLong()
                                - readAt.getOrDefault(first.get("id").asText(), 0L)
                        > 3_000_000)
                .map(first -> first.get("id"))
                .hasSizeGreaterThan(3)
                .isSubsetOf(ofAlder("done").stream()
                        .filter(end -> end.get("status").asText().equals("rejected"))
                        .map(end -> end.get("id"))
                        .toList());
    }

    @Test
    void aMarketThatChargesMoreThanTheDeskExpectsBreaksNoLimit() throws IOException {
        Report report = run(
                "venues.alder.listings.C0.fee={taker: {quadratic: '0.14'}, roundTo: '0.0001', rounding: cash}",
                "faults={lostAnswer: 0, lateAnswer: 0}");

        assertThat(report.violations()).isEmpty();
        assertThat(ofAlder("order"))
                .anyMatch(order -> order.get("contract").asText().equals("C0"));
    }

    @Test
    void childrenKeepWithinTheBalanceThatTheVenueStates() throws IOException {
        Report report = run("venues.alder.cash='0'", "faults={lostAnswer: 0, lateAnswer: 0}");

        assertThat(report.counts().get("acknowledged")).isGreaterThan(100);
        assertThat(ofAlder("order")).isEmpty();
    }

    @Test
    void onlyAClearRejectThatAVagueOneHidesIsRecordedAsWithheld() throws IOException {
        // The router hears of a cut only at its next read of the balance. A child need not leave in each such gap.
        String cuts = Stream.of(1.1, 3.0, 4.7, 6.3)
                .map(sec -> "{atSec: " + sec + ", do: settings, venue: alder, set: {cash: '0'}}, {atSec: " + (sec + 0.5)
                        + ", do: settings, venue: alder, set: {cash: '100000'}}")
                .collect(Collectors.joining(", "));
        run(
                "venues.alder.cash='100000'",
                "events=[" + cuts + "]",
                "faults={vagueReject: 1, lostAck: 0, lateAck: 0, lostReport: 0, lateReport: 0, lostAnswer: 0, lateAnswer: 0}");

        assertThat(ofAlder("withheld"))
                .map(line -> line.get("id"))
                .isNotEmpty()
                .containsExactlyElementsOf(ofAlder("done").stream()
                        .filter(end -> end.path("reason").asText().equals("no-funds"))
                        .map(end -> end.get("id"))
                        .toList());
    }

    @Test
    void queriesLeaveRoomForTheAdaptersRoutineReads() {
        Report report = run(
                "durationSec=12",
                "cluster.routers=5",
                "cluster.shards=2",
                "venues.alder.queriesPerSec=15",
                "events=[{atSec: 3, do: faults, venue: alder, set: {lostAnswer: 1}, forSec: 3}]");

        assertThat(report.rateLimited()).isZero();
    }

    @Test
    void theFeedsOfNineRoutersKeepWithinTheLimit() throws IOException {
        run(
                "durationSec=20",
                "orders.perSec=1",
                "cluster.routers=9",
                "cluster.shards=3",
                "venues.alder.queriesPerSec=15");
        List<JsonNode> reads = ofAlder("query");
        long lastMicros = reads.get(reads.size() - 1).get("t").asLong();

        assertThat(reads)
                .filteredOn(read -> lastMicros - read.get("t").asLong() < 15_000_000)
                .hasSizeLessThan(15 * 15);
    }

    private Report run(String... sets) {
        String[] all = Stream.concat(
                        Stream.of("venues.alder.protocol=kalshi", "venues.cedar.protocol=kalshi"), Stream.of(sets))
                .toArray(String[]::new);
        return Runs.run(Setup.plain(Runs.campaign(all), Policy.STANDARD), folder)
                .report();
    }

    private List<JsonNode> ofAlder(String event) throws IOException {
        return new ObjectMapper()
                        .readerFor(JsonNode.class)
                        .<JsonNode>readValues(
                                folder.resolve("venues/alder.jsonl").toFile())
                        .readAll()
                        .stream()
                        .filter(line -> line.get("event").asText().equals(event))
                        .toList();
    }
}
