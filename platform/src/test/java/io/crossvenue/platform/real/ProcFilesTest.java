package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.ProcessorTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcFilesTest {
    @TempDir
    Path proc;

    @Test
    void onlyTheAllowedProcessorsCountAndWorkOfALowPriorityIsIdleTime() throws IOException {
        Files.createDirectory(proc.resolve("self"));
        Files.writeString(proc.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
        Files.writeString(proc.resolve("self/stat"), "7 (a) b) S 1 7 7 0 -1 0 0 0 0 0 40 5 0 0 20 0\n");
        Files.writeString(proc.resolve("stat"), """
                cpu  9 9 9 9 9 9 9 9 0 0
                cpu0 100 1 10 1000 2 0 3 7 0 0
                cpu1 5 5 5 5 5 5 5 5 0 0
                cpu2 100 1 10 1000 2 0 3 7 0 0
                cpu3 100 1 10 1000 2 0 3 7 0 0
                ctxt 12
                """);

        assertThat(ProcFiles.processorTimes(proc)).isEqualTo(new ProcessorTimes(45, 285, 21, 3_009));
    }

    @Test
    void theTimesAreUnknownWithoutTheFiles() {
        assertThat(ProcFiles.processorTimes(proc)).isEqualTo(ProcessorTimes.UNKNOWN);
    }

    @Test
    void thisMachinesAreKnown() {
        assertThat(ProcFiles.processorTimes(Path.of("/proc")).own()).isPositive();
    }
}
