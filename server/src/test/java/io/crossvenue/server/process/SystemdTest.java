package io.crossvenue.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shell stands in for systemctl, which exits with 0 only for "running". */
class SystemdTest {
    @ParameterizedTest
    @CsvSource({
        "echo running, true",
        "echo degraded; exit 1, true",
        "echo stopping; exit 1, false",
        "echo no bus >&2; exit 1, false",
        "exec sleep 600, false"
    })
    void onlyAClearAnswerSaysThatTheMachineStaysUp(String script, boolean staysUp) {
        assertThat(Systemd.saysItStaysUp("sh", "-c", script)).isEqualTo(staysUp);
    }

    @Test
    void aMissingProgramSaysNothing() {
        assertThat(Systemd.saysItStaysUp("/no/such/systemctl")).isFalse();
    }
}
