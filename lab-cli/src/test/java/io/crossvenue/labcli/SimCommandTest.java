package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.server.Crossvenue;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SimCommandTest {
    private static final String SCENARIO = "../scenarios/campaign.yaml";

    private final StringWriter output = new StringWriter();

    @TempDir
    Path folder;

    private int run(String... words) {
        PrintWriter both = new PrintWriter(output, true);
        return Crossvenue.commandLine().setOut(both).setErr(both).execute(words);
    }

    @Test
    void aRunLeavesRecordsThatTheAuditAccepts() {
        assertThat(run("sim", SCENARIO, "--out", folder.toString())).isZero();

        assertThat(folder.resolve("report.json")).content().contains("timeToDone");
        assertThat(run("audit", folder.toString())).isZero();
    }

    @Test
    void aFailedSeedPrintsItsReplayCommandAndKeepsItsRecords() {
        assertThat(run("sim", SCENARIO, "--seeds", "3..4", "--policy", "retry", "--out", folder.toString()))
                .isOne();

        assertThat(output.toString()).contains("./crossvenue sim " + SCENARIO + " --seeds 3..3 --policy retry");
        assertThat(folder.resolve("3/client.jsonl")).isNotEmptyFile();
    }

    @Test
    void aBackwardsRangeIsRefused() {
        assertThat(run("sim", SCENARIO, "--seeds", "9..1")).isEqualTo(2);
        assertThat(output.toString()).contains("--seeds");
    }

    @Test
    void seedsReplayExactlyInAnotherJvm() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        // Other identity hashes, another locale and another number of threads must change nothing.
        Process other = new ProcessBuilder(
                        java,
                        "@../jvm/common.options",
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:hashCode=3",
                        "-Duser.language=tr",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Crossvenue.class.getName(),
                        "sim",
                        SCENARIO,
                        "--seeds",
                        "1..12",
                        "--threads",
                        "1")
                .redirectErrorStream(true)
                .start();

        run("sim", SCENARIO, "--seeds", "1..12", "--threads", "3");

        String fingerprint = output.toString()
                .lines()
                .filter(line -> line.startsWith("Fingerprint"))
                .findFirst()
                .orElseThrow();
        assertThat(new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains(fingerprint);
        assertThat(other.waitFor()).isZero();
    }
}
