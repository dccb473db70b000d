package io.crossvenue.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.breakdown.ThreadSecond;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadRecorderTest {
    @TempDir
    Path proc;

    @Test
    void eachSecondHoldsWhatChangedInItAndARestartBeginsAfresh() throws IOException {
        Path file = proc.resolve(ThreadSecond.FILE);
        Map<Integer, Path> routers = new HashMap<>(Map.of(2, proc.resolve("10")));
        ThreadRecorder recorder = new ThreadRecorder(file, () -> routers);

        thread(10, 'S', 500, 100, 6_000, 50);
        recorder.endSecond(0);
        recorder.look();
        thread(10, 'D', 530, 110, 6_400, 70);
        recorder.look();
        recorder.endSecond(1_000_000);
        routers.put(2, proc.resolve("20"));
        thread(20, 'R', 1, 1, 20, 0);
        recorder.endSecond(2_000_000);
        thread(20, 'R', 2, 1, 30, 0);
        recorder.endSecond(3_000_000);

        assertThat(Files.readAllLines(file))
                .map(line -> JsonCalls.JSON.readValue(line, ThreadSecond.class))
                .containsExactly(
                        new ThreadSecond(0, 1_000_000, 2, "log-0", 400_000, 20_000, 30, 10, 2, 1),
                        new ThreadSecond(2_000_000, 3_000_000, 2, "log-0", 10_000, 0, 1, 0, 0, 0));
    }

    private void thread(int pid, char state, int user, int kernel, long runningMs, long runnableMs) throws IOException {
        Path thread = Files.createDirectories(proc.resolve(pid + "/task/11"));
        Files.writeString(
                thread.resolve("stat"),
                "11 (log-0-12-1) %c 1 1 1 0 -1 0 9 9 9 9 %d %d 9 9 20 0\n".formatted(state, user, kernel));
        Files.writeString(thread.resolve("schedstat"), runningMs * 1_000_000 + " " + runnableMs * 1_000_000 + " 9\n");
    }
}
