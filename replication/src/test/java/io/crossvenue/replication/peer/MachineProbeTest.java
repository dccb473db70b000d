package io.crossvenue.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MachineProbeTest {
    private static final long ALLOWANCE_NS = 500;

    private final MachineProbe probe = new MachineProbe(100);

    @Test
    void theAllowanceEndsWhenAMachinesAnswerIsOverdue() {
        assertThat(leftAfterLooksAt(20, 40, 60, 80, 99)).isEqualTo(ALLOWANCE_NS);
        assertThat(leftAfterLooksAt(100, 130)).isEqualTo(-30);
    }

    @Test
    void aPauseOfTheDiallerIsNotHeldAgainstTheOtherMachine() {
        assertThat(leftAfterLooksAt(400, 410)).isEqualTo(ALLOWANCE_NS);
    }

    @Test
    void aDialThatFailsAtOnceProvesNothing() {
        probe.closed("Too many open files");

        assertThat(leftAfterLooksAt(100, 110, 120, 130)).isEqualTo(ALLOWANCE_NS);
    }

    private long leftAfterLooksAt(long... timesNs) {
        LongStream.of(timesNs).forEach(probe::look);
        return probe.leftNs(ALLOWANCE_NS, timesNs[timesNs.length - 1]);
    }
}
