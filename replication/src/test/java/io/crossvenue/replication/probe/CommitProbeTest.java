package io.crossvenue.replication.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitProbeTest {
    @Test
    void timesEveryEntryOverRealSocketsAndFilesAndLeavesNothingBehind(@TempDir Path folder)
            throws InterruptedException {
        long[] samples =
                new CommitProbe(500, 200, Duration.ofMillis(100), Duration.ofMillis(400), folder, folder).run();

        assertThat(Arrays.stream(samples)).hasSize(200).allMatch(sample -> sample > 0);
        assertThat(folder).isEmptyDirectory();
    }
}
