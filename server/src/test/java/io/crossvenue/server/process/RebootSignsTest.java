package io.crossvenue.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebootSignsTest {
    /** A shell stands in for systemctl, which exits with 0 only for "running". */
    @ParameterizedTest
    @CsvSource({
        "echo running, false",
        "echo degraded; exit 1, false",
        "echo stopping; exit 1, true",
        "echo no bus >&2; exit 1, false",
        "exec sleep 600, false"
    })
    void onlyAClearAnswerSaysThatTheMachineIsGoingDown(String script, boolean goingDown) {
        assertThat(RebootSigns.says("stopping", "sh", "-c", script)).isEqualTo(goingDown);
    }

    @Test
    void aMissingProgramSaysNothing() {
        assertThat(RebootSigns.says(".*", "/no/such/systemctl")).isFalse();
    }

    @Test
    void aPlainStopKeepsTheWitnessUntilAnOperatorAnnouncesAReboot(@TempDir Path witnessDir) throws IOException {
        assertThat(RebootSigns.any(witnessDir)).isFalse();

        Files.createFile(witnessDir.resolve(RebootSigns.MARK));

        assertThat(RebootSigns.any(witnessDir)).isTrue();
    }
}
