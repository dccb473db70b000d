package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.server.Crossvenue;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real routers with one API thread each, which is the fewest that they can have. */
@Timeout(400)
@Tag("slow")
class ReconnectionStormTest {
    /** Resting orders keep most traders waiting for news, so they move at once and resume their streams. */
    private static final String STORM = """
            {traders: 1500, contracts: 20, warmupSec: 8, durationSec: 24,
             market: {updatesPerSec: 300, movesPerSec: 1, rivalTakesPerSec: 5},
             orders: {perSec: 60, rampSec: 2, traderSkew: 0, iocShare: 0.2, gtdLifeMs: [8000, 12000]},
             venues: {birch: null, dogwood: null, elm: null, fir: null},
             events: [{atSec: 1, do: kill, target: follower, forSec: 2}, {atSec: 12, do: kill, target: all, forSec: 1}]}
            """;

    @TempDir
    Path folder;

    @Test
    void everyTraderComesBackAndHearsHowEachOrderEnded() throws IOException {
        Path scenario = Files.writeString(folder.resolve("storm.yaml"), STORM);
        Path out = folder.resolve("out");
        StringWriter printed = new StringWriter();
        PrintWriter both = new PrintWriter(printed, true);

        int exit = Crossvenue.commandLine()
                .setOut(both)
                .setErr(both)
                .execute(
                        "run",
                        scenario.toString(),
                        "--out=" + out,
                        "--frugal",
                        "--router-jvm=-XX:ActiveProcessorCount=2");

        assertThat(exit).as("%s", printed).isZero();
        JsonNode report = new ObjectMapper().readTree(out.resolve("report.json").toFile());
        assertThat(report.path("violations")).isEmpty();
        assertThat(report.at("/counts/final").asInt()).isGreaterThan(1_000);
        assertThat(report.path("byInterface").fieldNames()).toIterable().containsExactly("fix", "http");
    }
}
