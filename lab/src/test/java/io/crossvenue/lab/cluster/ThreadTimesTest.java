package io.crossvenue.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadTimesTest {
    @TempDir
    Path proc;

    @Test
    void timeSinceTheStartIsAddedUpByPoolOverEveryLife() throws IOException {
        ThreadTimes times = new ThreadTimes();
        thread(10, 11, "shard-0-4-1", 500, 100);
        times.begin(proc.resolve("10"));
        thread(10, 11, "shard-0-4-1", 530, 110);
        thread(10, 12, "GC (a) Thread#0", 1, 0);
        thread(10, 13, "GC (a) Thread#1", 2, 0);
        times.sample(proc.resolve("10"));
        thread(20, 21, "shard-0-5-1", 7, 3);
        times.sample(proc.resolve("20"));
        times.sample(proc.resolve("30"));

        assertThat(times.byName())
                .isEqualTo(Map.of("shard-0", Duration.ofMillis(500), "GC (a) Thread", Duration.ofMillis(30)));
    }

    private void thread(int pid, int tid, String name, int userTicks, int systemTicks) throws IOException {
        Files.writeString(
                Files.createDirectories(proc.resolve(pid + "/task/" + tid)).resolve("stat"),
                "%d (%s) S 1 1 1 0 -1 0 9 9 9 9 %d %d 9 9 20 0\n".formatted(tid, name, userTicks, systemTicks));
    }
}
