package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the traders' record shows of orders that could not be entered. The audit checks that none of them traded. */
@Tag("slow")
class RefusalsTest {
    @TempDir
    Path folder;

    private List<JsonNode> record;
    private long warmedUpMicros;

    /** The pause stands for the crowd of traders who come over from the dead routers, and make the last one slow. */
    @ParameterizedTest
    @CsvSource({"0, 1, 2", "1, 2, 0", "2, 0, 1"})
    void withoutAQuorumEveryNewOrderIsRefused(int survivor, int dead, int alsoDead) throws IOException {
        play(Runs.campaign("orders.perSec=100", "durationSec=10", """
                events=[{atSec: 1, do: kill, target: [%d, %d], forSec: 7},
                        {atSec: 1.5, do: pause, target: %d, forSec: 0.3}]""".formatted(dead, alsoDead, survivor)));

        assertThat(keys("refused", 0, 8)).containsAll(keys("submit", 4, 7)).hasSizeGreaterThan(200);
        assertThat(keys("ack", 1.1, 8)).isEmpty();
    }

    @Test
    void withATimeToEnterByEveryOrderOfAnOutageGetsAFinalAnswer() throws IOException {
        play(Runs.campaign(
                "orders.perSec=100",
                "orders.enterWithinMs=300",
                "events=[{atSec: 2, do: kill, target: all, forSec: 3}]"));

        Set<String> refused = keys("refused", 0, 99);
        Set<String> acknowledged = keys("ack", 0, 99);
        assertThat(refused).containsAll(keys("submit", 2, 4.5)).hasSizeGreaterThan(200);
        assertThat(acknowledged).containsAll(keys("submit", 0, 1.9));
        assertThat(keys("submit", 0, 99)).allMatch(key -> refused.contains(key) != acknowledged.contains(key));
    }

    private void play(Scenario scenario) throws IOException {
        assertThat(Runs.broken(Runs.run(Setup.plain(scenario, Policy.STANDARD), folder)))
                .isEmpty();
        record = new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(Files.readString(folder.resolve(Audit.CLIENT_RECORD)))
                .readAll();
        warmedUpMicros = record.get(0).path("t").asLong() + scenario.sinceStartMicros(0);
    }

    private Set<String> keys(String event, double fromSec, double toSec) {
        return record.stream()
                .filter(line -> line.path("event").asText().equals(event))
                .filter(line -> {
                    double atSec = (double) (line.path("t").asLong() - warmedUpMicros) / 1e6;
                    return atSec >= fromSec && atSec < toSec;
                })
                .map(line -> line.path("key").asText())
                .collect(Collectors.toSet());
    }
}
